"""The result stream and archive queries over HTTP."""

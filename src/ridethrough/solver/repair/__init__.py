"""Changes to a running placement."""

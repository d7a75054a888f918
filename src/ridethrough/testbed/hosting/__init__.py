"""The processes of one host's testbed."""

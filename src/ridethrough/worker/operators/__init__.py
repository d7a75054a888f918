"""Runs every operator that is not an aggregate: its child process, its state, and the copies of that state."""

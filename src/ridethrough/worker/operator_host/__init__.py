"""Runs every operator that is not an aggregate, each in a child process."""

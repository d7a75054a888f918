"""Runs a recording through a pipeline in one process, without a cluster. See journal/replay.md."""

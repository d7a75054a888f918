"""Follows a pipeline's outputs and delivers one result per window."""

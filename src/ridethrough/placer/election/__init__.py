"""Determines which placer reacts to failures."""

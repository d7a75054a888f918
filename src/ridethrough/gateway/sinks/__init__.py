"""Destinations of results."""

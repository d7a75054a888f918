"""Readings and watermarks over HTTP."""

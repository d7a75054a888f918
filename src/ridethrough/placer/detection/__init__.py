"""Determines which members are alive."""

"""Certified lower bounds on the expected loss."""

"""Computation of the next epoch."""

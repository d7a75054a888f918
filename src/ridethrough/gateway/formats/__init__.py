"""Decoders of the input formats."""

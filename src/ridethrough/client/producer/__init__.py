"""Accepts readings, seals source-windows and sends them to the leaves."""

"""Local search for placements with a low expected loss."""

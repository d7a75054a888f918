"""What operators compute: summaries, results and state."""

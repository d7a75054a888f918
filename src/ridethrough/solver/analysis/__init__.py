"""Questions about a placement other than its expected loss."""

"""Shows where the time of a window and of a repair goes."""

"""The placer's admin API and metrics."""

"""Runs the fast workload's tree through the array data plane. See `__main__`."""

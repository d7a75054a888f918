"""Measures the cost of cut, lossy and narrow links with real packets. `__main__.py` has the usage."""

"""The array data plane of a worker. No running path imports it yet; see journal/array-data-plane.md."""

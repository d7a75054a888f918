"""The array data plane of a producer. No running path imports it yet; see journal/array-data-plane.md."""

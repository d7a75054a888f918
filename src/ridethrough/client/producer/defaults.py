"""The producer's default options. Importing them does not load Numba."""

DEFAULT_MAX_LEAD_MS = 5000

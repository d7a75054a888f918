"""The producer's default options. Importing them does not load Numba."""

DEFAULT_ALLOWED_LATENESS_MS = 100
DEFAULT_MAX_LEAD_MS = 5000

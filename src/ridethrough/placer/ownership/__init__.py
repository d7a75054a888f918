"""Records which producers and gateways may count each source."""

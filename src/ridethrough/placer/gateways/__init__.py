"""Detects gateway failures, admits gateways, and assigns their shards."""

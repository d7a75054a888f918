"""Kafka input and output. Needs the `kafka` extra."""

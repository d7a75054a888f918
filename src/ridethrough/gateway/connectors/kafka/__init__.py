"""Readings from Kafka topics. Needs the `kafka` extra."""

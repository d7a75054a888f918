"""Results to Kafka topics. Needs the `kafka` extra."""

"""The built-in `anomaly` kind. See journal/classifier.md."""

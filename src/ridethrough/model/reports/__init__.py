"""What placers and workers report about the fleet."""

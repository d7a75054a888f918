"""The protocols through which readings enter a gateway."""

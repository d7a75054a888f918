"""IEEE C37.118.2 synchrophasor input."""

"""Which workers are alive, and which placer reacts."""

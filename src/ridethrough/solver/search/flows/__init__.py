"""The search for graphs that are far from trees. Its cost depends on the edges, and not on the paths."""

"""A worker's data plane: from sealed source-windows to partials and results."""

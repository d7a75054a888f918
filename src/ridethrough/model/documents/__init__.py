"""Loading, validation and writing of pipeline, inventory and scenario files."""

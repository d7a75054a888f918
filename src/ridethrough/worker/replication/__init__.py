"""An operator's state as a log, and its copies on other workers."""

"""Set-up and supervision of processes, tasks and sidecars."""

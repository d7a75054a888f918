"""The replicated store: a client of etcd, and the supervisor of a placer's own member."""

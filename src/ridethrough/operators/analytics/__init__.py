"""The kinds of `analytics`. Each is a module or package of its name. See journal/analytics-expansion.md.

It exports two operator classes: `Scan` reads the values of a partition's sources, and `Merge` combines the payloads of
several partitions. A kind that compares operators has only `Merge`.
`model.analytics.ANALYTIC_KINDS` has each kind's keys and costs.
"""

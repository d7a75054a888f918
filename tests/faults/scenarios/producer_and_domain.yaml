# One of two redundant producers fails, and then the power domain that holds the root.
duration_s: 10
timeline:
  - {at_s: 4.5, action: crash, target: "producer:1"}
  - {at_s: 6, phase: 0.95, action: crash, target: "root:power"}

# As root_domain, but the pause coincides with the rebalance that follows the restart. That rebalance can move the root
# out of the selected domain.
duration_s: 24
timeline:
  - {at_s: 1, phase: 0.95, action: crash, target: "root:power"}
  - {at_s: 5, action: restart, target: "root:power"}
  - {at_s: 11, phase: 0.95, action: pause, target: "root:power"}
  - {at_s: 15, action: resume, target: "root:power"}
  - {at_s: 18, phase: 0.95, action: partition, target: "root:power"}

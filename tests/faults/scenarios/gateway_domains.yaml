# Each of three power domains has a gateway. The later faults meet the rebalancing of the shards.
duration_s: 24
timeline:
  - {at_s: 1, phase: 0.95, action: crash, target: power-0}
  - {at_s: 4, action: restart, target: power-0}
  - {at_s: 9, phase: 0.5, action: pause, target: power-1}
  - {at_s: 12, action: resume, target: power-1}
  - {at_s: 17, phase: 0.95, action: partition, target: power-2}
  - {at_s: 20, action: heal, target: power-2}

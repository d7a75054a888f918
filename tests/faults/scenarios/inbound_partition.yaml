# The root's power domain still sends, heartbeats included, but receives nothing.
duration_s: 8
timeline:
  - {at_s: 2, phase: 0.5, action: partition, target: "root:power", direction: inbound}

# yaml-language-server: $schema=../../schemas/inventory.schema.json
# A state's standby goes to a cluster that shares no domain with its primary.
failure_domains:
  - {name: power-a, kind: power, failure_probability: 0.002}
  - {name: power-b, kind: power, failure_probability: 0.005}
clusters:
  - {name: north, machines: 1, capacity: {cpu: 1, memory_mib: 1024}, failure_probability: 0.004, domains: [power-a]}
  - {name: south, machines: 1, capacity: {cpu: 1, memory_mib: 1024}, failure_probability: 0.006, domains: [power-b]}

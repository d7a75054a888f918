failure_domains:
  - {name: power-a, kind: power, failure_probability: 0.002}
  - {name: power-b, kind: power, failure_probability: 0.005}
  - {name: power-c, kind: power, failure_probability: 0.003}
  - {name: site-north, kind: site, failure_probability: 0.001}
  - {name: site-central, kind: site, failure_probability: 0.001}
  - {name: site-south, kind: site, failure_probability: 0.002}
clusters:
  - {name: central-1, machines: 1, capacity: 100000, failure_probability: 0.006, domains: [power-b, site-central]}
  - {name: central-2, machines: 1, capacity: 100000, failure_probability: 0.008, domains: [power-c, site-central]}
  - {name: north-1, machines: 1, capacity: 100000, failure_probability: 0.004, domains: [power-a, site-north]}
  - {name: north-2, machines: 1, capacity: 100000, failure_probability: 0.01, domains: [power-b, site-north]}
  - {name: south-1, machines: 1, capacity: 100000, failure_probability: 0.02, domains: [power-c, site-south]}
  - {name: south-2, machines: 1, capacity: 100000, failure_probability: 0.005, domains: [power-a, site-south]}

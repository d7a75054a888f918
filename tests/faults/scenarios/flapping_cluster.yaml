# Nomad 3595. The cluster is paused for 0.5 s of every 1.5 s, 12 times, and then for longer than any timeout.
duration_s: 27
timeline:
  - {at_s: 1, action: pause, target: cluster-001}
  - {at_s: 1.5, action: resume, target: cluster-001}
  - {at_s: 2.5, action: pause, target: cluster-001}
  - {at_s: 3, action: resume, target: cluster-001}
  - {at_s: 4, action: pause, target: cluster-001}
  - {at_s: 4.5, action: resume, target: cluster-001}
  - {at_s: 5.5, action: pause, target: cluster-001}
  - {at_s: 6, action: resume, target: cluster-001}
  - {at_s: 7, action: pause, target: cluster-001}
  - {at_s: 7.5, action: resume, target: cluster-001}
  - {at_s: 8.5, action: pause, target: cluster-001}
  - {at_s: 9, action: resume, target: cluster-001}
  - {at_s: 10, action: pause, target: cluster-001}
  - {at_s: 10.5, action: resume, target: cluster-001}
  - {at_s: 11.5, action: pause, target: cluster-001}
  - {at_s: 12, action: resume, target: cluster-001}
  - {at_s: 13, action: pause, target: cluster-001}
  - {at_s: 13.5, action: resume, target: cluster-001}
  - {at_s: 14.5, action: pause, target: cluster-001}
  - {at_s: 15, action: resume, target: cluster-001}
  - {at_s: 16, action: pause, target: cluster-001}
  - {at_s: 16.5, action: resume, target: cluster-001}
  - {at_s: 17.5, action: pause, target: cluster-001}
  - {at_s: 18, action: resume, target: cluster-001}
  - {at_s: 21, action: pause, target: cluster-001}
  - {at_s: 25, action: resume, target: cluster-001}

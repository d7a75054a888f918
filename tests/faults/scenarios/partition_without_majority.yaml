# The root's worker is cut off while no repair is possible. Its peers report silent links, which are healthy again by the
# time that a majority reads the reports.
duration_s: 11
timeline:
  - {at_s: 1, action: pause, targets: ["placer:0", "placer:1", "placer:2"]}
  - {at_s: 1.2, action: partition, target: "root:machine"}
  - {at_s: 5.9, action: heal, target: "root:machine"}
  - {at_s: 6, action: resume, targets: ["placer:0", "placer:1", "placer:2"]}

# The test rolls back three placers' etcd data undetectably while all five are down. Those three restart alone, so only
# the workers hold the latest epoch. The other two return after a repair, with a log that has diverged.
duration_s: 33
timeline:
  - {at_s: 0, action: snapshot, targets: ["placer:0", "placer:1", "placer:2"]}
  - {at_s: 3, action: drain, target: "root:machine"}
  - {at_s: 9, action: crash, target: "placer:all"}
  - {at_s: 12, action: restart, targets: ["placer:0", "placer:1", "placer:2"]}
  - {at_s: 23, action: crash, target: "root:machine"}
  - {at_s: 25, action: restart, targets: ["placer:3", "placer:4"]}

# Every placer returns with an old or empty disk, and for 15 s reaches none of the workers, which hold a higher epoch.
duration_s: 35
timeline:
  - {at_s: 0, action: snapshot, targets: ["placer:0", "placer:1", "placer:2"]}
  - {at_s: 3, action: drain, target: "root:machine"}
  - {at_s: 9, action: crash, target: "placer:all"}
  - {at_s: 9.5, action: partition, target: "placer:all", peers: ["worker:all"]}
  - {at_s: 10, action: restart, targets: ["placer:0", "placer:1", "placer:2"], disk: old}
  - {at_s: 10, action: restart, targets: ["placer:3", "placer:4"], disk: empty}
  - {at_s: 25, action: heal, target: "placer:all"}
  - {at_s: 30, action: crash, target: "root:machine"}

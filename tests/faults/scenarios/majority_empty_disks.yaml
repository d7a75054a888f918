# Three of five placers return with empty disks while the other two are down. Those return later.
duration_s: 18
timeline:
  - {at_s: 1, action: crash, target: "placer:all"}
  - {at_s: 2, action: restart, targets: ["placer:0", "placer:1", "placer:2"], disk: empty}
  - {at_s: 10, action: restart, targets: ["placer:3", "placer:4"]}

# Three placers receive everything but reach only each other, so no client sees their repair until the heal.
duration_s: 22
timeline:
  - {at_s: 1, action: partition, targets: ["placer:0", "placer:1", "placer:2"], direction: outbound}
  - {at_s: 2, action: crash, target: "root:machine"}
  - {at_s: 13, action: heal, targets: ["placer:0", "placer:1", "placer:2"]}

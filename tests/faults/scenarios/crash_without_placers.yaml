# A worker crashes while every placer is down, so the restarted placers never hear from it.
duration_s: 15
timeline:
  - {at_s: 1, action: crash, targets: ["placer:all", "leaves:machine"]}
  - {at_s: 2, action: restart, target: "placer:all"}

# Three of five placers return with copies of their disks that predate an acknowledged change.
duration_s: 25
timeline:
  - {at_s: 0, action: snapshot, targets: ["placer:0", "placer:1", "placer:2"]}
  - {at_s: 3, action: apply_inventory, file: updated_inventory.json}
  - {at_s: 9, action: crash, targets: ["placer:0", "placer:1", "placer:2"]}
  - {at_s: 10, action: restart, targets: ["placer:0", "placer:1", "placer:2"], disk: old}
  - {at_s: 20, action: crash, target: "root:machine"}

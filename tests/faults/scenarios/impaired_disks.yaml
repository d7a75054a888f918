# A repair and a change, while the test makes placers' disks full or slow.
duration_s: 15
timeline:
  - {at_s: 4, action: crash, target: "root:machine"}
  - {at_s: 7, action: apply_inventory, file: updated_inventory.json}

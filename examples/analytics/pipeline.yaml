# yaml-language-server: $schema=../../schemas/pipeline.schema.json
name: dynamics
window_ms: 1000
deadline_ms: 1000
metrics: [frequency, active_power]
sources:
  - {name: harbor}
  - {name: foundry}
  - {name: airport}
  - {name: quarry}
operators:
  # A leaf of a user's kind gets the raw readings. `cpu` is in cores. The placers raise a demand to the measured use.
  - name: north-modes
    kind: oscillation
    demand: {cpu: 0.02, memory_mib: 32}
    sources: [harbor, foundry]
    parameters: {metric: frequency}
  - name: south-modes
    kind: oscillation
    demand: {cpu: 0.02, memory_mib: 32}
    sources: [airport, quarry]
    parameters: {metric: frequency}
  - {name: modes, kind: oscillation-ranking, demand: {cpu: 0.01, memory_mib: 16}, inputs: [north-modes, south-modes]}
  - {name: area, kind: aggregate, demand: {cpu: 0.01}, sources: [harbor, foundry, airport, quarry]}
  - name: load-forecast
    kind: forecast
    demand: {cpu: 0.05, memory_mib: 128}
    inputs: [area]
    parameters: {metric: active_power}
outputs:
  - {operator: modes}
  - {operator: load-forecast}

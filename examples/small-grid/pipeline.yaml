# yaml-language-server: $schema=../../schemas/pipeline.schema.json
# Output of: ridethrough build-pipeline substations.csv --anomaly-level district --cost-model ../costs.yaml
name: grid
window_ms: 1000
deadline_ms: 1000
weight: 1
metrics: [value]
angle_metrics: []
min_completeness: 0.9
units_per_core: 1000000
sources:
  - {name: highfield-1, value: 9.1, rate: 10}
  - {name: highfield-2, value: 12.8, rate: 30}
  - {name: highfield-3, value: 24.2, rate: 30}
  - {name: highfield-4, value: 13, rate: 30}
  - {name: lakeside-1, value: 48.5, rate: 60}
  - {name: lakeside-2, value: 25.1, rate: 30}
  - {name: lakeside-3, value: 81.7, rate: 60}
  - {name: lakeside-4, value: 22.7, rate: 30}
  - {name: old-town-1, value: 25.8, rate: 30}
  - {name: old-town-2, value: 47.8, rate: 60}
  - {name: old-town-3, value: 15.2, rate: 30}
  - {name: old-town-4, value: 52, rate: 60}
  - {name: foundry-1, value: 9.7, rate: 10}
  - {name: foundry-2, value: 6.2, rate: 10}
  - {name: foundry-3, value: 10.6, rate: 10}
  - {name: foundry-4, value: 62.4, rate: 60}
  - {name: harbor-1, value: 25.8, rate: 30}
  - {name: harbor-2, value: 20.4, rate: 30}
  - {name: harbor-3, value: 12.3, rate: 30}
  - {name: harbor-4, value: 67.2, rate: 60}
  - {name: saltmarsh-1, value: 26.6, rate: 30}
  - {name: saltmarsh-2, value: 72.9, rate: 60}
  - {name: saltmarsh-3, value: 29.1, rate: 30}
  - {name: saltmarsh-4, value: 58.4, rate: 60}
operators:
  - {name: district-central.foundry, kind: aggregate, demand: 83, sources: [foundry-1, foundry-2, foundry-3, foundry-4]}
  - {name: district-central.old-town, kind: aggregate, demand: 83, sources: [old-town-1, old-town-2, old-town-3, old-town-4]}
  - {name: region-central, kind: aggregate, demand: 30, inputs: [district-central.foundry, district-central.old-town]}
  - {name: district-north.highfield, kind: aggregate, demand: 83, sources: [highfield-1, highfield-2, highfield-3, highfield-4]}
  - {name: district-north.lakeside, kind: aggregate, demand: 83, sources: [lakeside-1, lakeside-2, lakeside-3, lakeside-4]}
  - {name: region-north, kind: aggregate, demand: 30, inputs: [district-north.highfield, district-north.lakeside]}
  - {name: district-south.harbor, kind: aggregate, demand: 83, sources: [harbor-1, harbor-2, harbor-3, harbor-4]}
  - {name: district-south.saltmarsh, kind: aggregate, demand: 83, sources: [saltmarsh-1, saltmarsh-2, saltmarsh-3, saltmarsh-4]}
  - {name: region-south, kind: aggregate, demand: 30, inputs: [district-south.harbor, district-south.saltmarsh]}
  - {name: root, kind: aggregate, demand: 34, inputs: [region-central, region-north, region-south]}
  - {name: classifier, kind: anomaly, demand: 547, inputs: [district-central.foundry, district-central.old-town, district-north.highfield, district-north.lakeside, district-south.harbor, district-south.saltmarsh]}
outputs:
  - {operator: root, weight: 0.8}
  - {operator: classifier, weight: 0.2}

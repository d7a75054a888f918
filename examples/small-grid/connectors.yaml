# yaml-language-server: $schema=../../schemas/connectors.schema.json
# The addresses are placeholders. See docs/connectors.md.
connectors:
  - name: highfield-1
    kind: c37118
    address: "10.1.0.7:4712"
    id_code: 7734
    pipelines: [grid]
    channels: {value: {quantity: analog, name: MW}}
    replicas: 1
    allowed: [site-north]
  - name: readings
    kind: kafka
    brokers: ["kafka-1:9093"]
    topic: readings
    pipelines: [grid]
    mapping: {source: station, timestamp: time, timestamp_unit: iso8601, metrics: {value: p_mw}}

# Run by test_alerts.py through `promtool test rules`.
rule_files: [../../monitoring/alerts.yml]
evaluation_interval: 1m
tests:
  - name: the first certificate expiry is reported weeks ahead
    interval: 1m
    input_series:
      - {series: 'ridethrough_certificate_expiry_timestamp_seconds{instance="a"}', values: 8640000x4 4320000x4}
      - {series: 'ridethrough_certificate_expiry_timestamp_seconds{instance="b"}', values: 8640000x9}
    alert_rule_test:
      - {eval_time: 4m, alertname: RidethroughCertificateExpires, exp_alerts: []}
      - eval_time: 7m
        alertname: RidethroughCertificateExpires
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A certificate expires in 50 days; run `ridethrough configure` and roll out its files"}
  - name: coverage is judged by the best placer
    interval: 1m
    input_series:
      - {series: 'ridethrough_coverage_ratio{instance="a", pipeline="grid", output="root"}', values: 1x4 0.75x4 0x4}
      - {series: 'ridethrough_coverage_ratio{instance="b", pipeline="grid", output="root"}', values: 0x14}
      - {series: 'ridethrough_lost_coverage_seconds_total{instance="a", pipeline="grid", output="root"}', values: 0x9 0+3x20}
      - {series: 'ridethrough_lost_coverage_seconds_total{instance="b", pipeline="grid", output="root"}', values: 0+60x30}
    alert_rule_test:
      - {eval_time: 4m, alertname: RidethroughCoverageCritical, exp_alerts: []}
      - {eval_time: 7m, alertname: RidethroughNoResults, exp_alerts: []}
      - eval_time: 7m
        alertname: RidethroughCoverageCritical
        exp_alerts:
          - exp_labels: {severity: critical, pipeline: grid, output: root}
            exp_annotations: {summary: "grid/root has 75% coverage"}
      - {eval_time: 12m, alertname: RidethroughCoverageCritical, exp_alerts: []}
      - eval_time: 12m
        alertname: RidethroughNoResults
        exp_alerts:
          - exp_labels: {severity: critical, pipeline: grid, output: root}
            exp_annotations: {summary: "grid/root delivers no result on time"}
      - {eval_time: 9m, alertname: RidethroughCoverageLow, exp_alerts: []}
      - eval_time: 25m
        alertname: RidethroughCoverageLow
        exp_alerts:
          - exp_labels: {severity: warning, pipeline: grid, output: root}
            exp_annotations: {summary: "grid/root lacks 5% coverage on average"}

  - name: detoured links
    interval: 1m
    input_series:
      - {series: 'ridethrough_detoured_links{instance="a", sender="producer:all", receiver="p0"}', values: _x4 12x5}
      - {series: 'ridethrough_detoured_links{instance="b", sender="producer:all", receiver="p0"}', values: _x4 11x5}
    alert_rule_test:
      - {eval_time: 4m, alertname: RidethroughLinksDetoured, exp_alerts: []}
      - eval_time: 7m
        alertname: RidethroughLinksDetoured
        exp_alerts:
          - exp_labels: {severity: warning, sender: "producer:all", receiver: p0}
            exp_annotations: {summary: "producer:all reaches p0 only through other domains"}

  - name: evacuations, withheld epochs and wrong clocks
    interval: 1m
    input_series:
      - {series: 'ridethrough_epoch{instance="a"}', values: 5x10}
      - {series: 'ridethrough_placer_is_leader{instance="a"}', values: 1x10}
      - {series: 'ridethrough_evacuated{instance="a", target="p0", cause="late data links"}', values: _x4 1x5}
      - {series: 'ridethrough_withheld_epochs{instance="a"}', values: 0x3 1x5}
      - {series: 'ridethrough_clock_error_seconds{instance="a", host="placer:0"}', values: _x4 -2x5}
    alert_rule_test:
      - {eval_time: 2m, alertname: RidethroughEvacuated, exp_alerts: []}
      - {eval_time: 2m, alertname: RidethroughEpochWithheld, exp_alerts: []}
      - {eval_time: 2m, alertname: RidethroughWrongClock, exp_alerts: []}
      - eval_time: 7m
        alertname: RidethroughEvacuated
        exp_alerts:
          - exp_labels: {severity: warning, target: p0, cause: late data links}
            exp_annotations: {summary: "p0 is evacuated: late data links"}
      - eval_time: 7m
        alertname: RidethroughEpochWithheld
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A repair or evacuation is withheld; `ridethrough status` says why"}
      - eval_time: 7m
        alertname: RidethroughWrongClock
        exp_alerts:
          - exp_labels: {severity: warning, host: "placer:0"}
            exp_annotations: {summary: "The clock of placer:0 is 2 s from fleet time"}

  - name: the placement is judged by the placer with the highest epoch
    interval: 1m
    input_series:
      - {series: 'ridethrough_epoch{instance="a"}', values: 5x4 6x20}
      - {series: 'ridethrough_epoch{instance="b"}', values: 4x25}
      - {series: 'ridethrough_shed_operators{instance="a", pipeline="grid"}', values: 0x4 7x20}
      - {series: 'ridethrough_shed_operators{instance="b", pipeline="grid"}', values: 99x25}
      - {series: 'ridethrough_worst_case_coverage_ratio{instance="a", pipeline="grid"}', values: 0.92x4 0.25x20}
      - {series: 'ridethrough_worst_case_coverage_ratio{instance="b", pipeline="grid"}', values: 0x25}
      - {series: 'ridethrough_cluster_workers_up{instance="a", cluster="c0"}', values: 4x4 0x20}
      - {series: 'ridethrough_cluster_workers_up{instance="b", cluster="c0"}', values: 0x25}
      - {series: 'ridethrough_cluster_workers_up{instance="a", cluster="c1"}', values: 4x4 2x20}
      - {series: 'ridethrough_cluster_workers{instance="a", cluster="c0"}', values: 4x25}
      - {series: 'ridethrough_cluster_workers{instance="a", cluster="c1"}', values: 4x25}
    alert_rule_test:
      - {eval_time: 4m, alertname: RidethroughOperatorsShed, exp_alerts: []}
      - {eval_time: 4m, alertname: RidethroughUnprotected, exp_alerts: []}
      - eval_time: 7m
        alertname: RidethroughUnprotected
        exp_alerts:
          - exp_labels: {severity: warning, pipeline: grid}
            exp_annotations: {summary: "One failure can leave grid 25% coverage until its repair"}
      - {eval_time: 4m, alertname: RidethroughClusterDown, exp_alerts: []}
      - {eval_time: 7m, alertname: RidethroughWorkersDown, exp_alerts: []}
      - eval_time: 7m
        alertname: RidethroughOperatorsShed
        exp_alerts:
          - exp_labels: {severity: critical, pipeline: grid}
            exp_annotations: {summary: "7 operators of grid are shed"}
      - eval_time: 7m
        alertname: RidethroughClusterDown
        exp_alerts:
          - exp_labels: {severity: warning, cluster: c0}
            exp_annotations: {summary: "Cluster c0 has no live worker"}
      - eval_time: 20m
        alertname: RidethroughWorkersDown
        exp_alerts:
          - exp_labels: {severity: warning, cluster: c1}
            exp_annotations: {summary: "2 workers of c1 are down"}

  - name: the reserve must hold the largest domain
    interval: 1m
    input_series:
      - {series: 'ridethrough_epoch{instance="a"}', values: 1x40}
      - {series: 'ridethrough_cluster_domain{instance="a", cluster="c0", domain="power-0"}', values: 1x40}
      - {series: 'ridethrough_cluster_capacity{instance="a", cluster="c0"}', values: 100x40}
      - {series: 'ridethrough_cluster_load{instance="a", cluster="c0"}', values: 50x19 60x20}
      - {series: 'ridethrough_cluster_domain{instance="a", cluster="c1", domain="power-1"}', values: 1x40}
      - {series: 'ridethrough_cluster_capacity{instance="a", cluster="c1"}', values: 150x40}
      - {series: 'ridethrough_cluster_load{instance="a", cluster="c1"}', values: 50x19 60x20}
    alert_rule_test:
      - {eval_time: 19m, alertname: RidethroughNoCapacityReserve, exp_alerts: []}
      - eval_time: 38m
        alertname: RidethroughNoCapacityReserve
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Without its largest failure domain, the fleet would lack 20 units of capacity"}

  - name: loading the store is not a burst of epochs
    interval: 1m
    input_series:
      - {series: 'ridethrough_epoch{instance="a"}', values: 0 500x13 500+4x10}
    alert_rule_test:
      - {eval_time: 10m, alertname: RidethroughFrequentEpochs, exp_alerts: []}
      - eval_time: 25m
        alertname: RidethroughFrequentEpochs
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "40 epochs were committed in 10 minutes"}

  - name: one placer with a majority is enough
    interval: 1m
    input_series:
      - {series: 'ridethrough_placer_has_majority{instance="a"}', values: 1x4 0x4}
      - {series: 'ridethrough_placer_has_majority{instance="b"}', values: 0x9}
      - {series: 'ridethrough_store_has_leader{instance="a"}', values: 1x4 0x4}
      - {series: 'ridethrough_store_has_leader{instance="b"}', values: 0x9}
    alert_rule_test:
      - {eval_time: 4m, alertname: RidethroughNoMajority, exp_alerts: []}
      - {eval_time: 4m, alertname: RidethroughStoreUnavailable, exp_alerts: []}
      - eval_time: 7m
        alertname: RidethroughNoMajority
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No placer reports a majority, so failures are not repaired"}
      - eval_time: 30m
        alertname: RidethroughNoMajority
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No placer reports a majority, so failures are not repaired"}
      - eval_time: 7m
        alertname: RidethroughStoreUnavailable
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "etcd has no leader, so no epoch can be committed"}

  - name: a restart of a placer raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="ridethrough-placer", instance="a"}', values: 1 0 1x2 0x9}
      - {series: 'up{job="other", instance="b"}', values: 0x14}
      - {series: 'ridethrough_placer_is_ready{instance="a"}', values: 1 0 1x2 0x9}
      - {series: 'ridethrough_monitor_up{instance="a"}', values: 1 0 1x2 0x9}
    alert_rule_test:
      - {eval_time: 1m, alertname: RidethroughTargetDown, exp_alerts: []}
      - {eval_time: 1m, alertname: RidethroughPlacerNotReady, exp_alerts: []}
      - {eval_time: 1m, alertname: RidethroughMonitorDown, exp_alerts: []}
      - eval_time: 7m
        alertname: RidethroughTargetDown
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, job: ridethrough-placer}
            exp_annotations: {summary: "a cannot be scraped"}
      - eval_time: 7m
        alertname: RidethroughPlacerNotReady
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a lacks an epoch, a leader or a voting store member"}
      - eval_time: 7m
        alertname: RidethroughMonitorDown
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a does not report coverage"}

  - name: a slow repair is reported for 10 minutes
    interval: 1m
    input_series:
      - {series: 'ridethrough_last_commit_seconds{instance="a"}', values: 0.05x4 2.5x20}
    alert_rule_test:
      - {eval_time: 4m, alertname: RidethroughSlowRepair, exp_alerts: []}
      - eval_time: 6m
        alertname: RidethroughSlowRepair
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "A repair took 2.5 s from detection to commit"}
      - {eval_time: 16m, alertname: RidethroughSlowRepair, exp_alerts: []}

  - name: resource exhaustion
    interval: 1m
    input_series:
      - {series: 'ridethrough_event_loop_delay_seconds_bucket{instance="a", le="0.05"}', values: 0+100x9 1000+90x20}
      - {series: 'ridethrough_event_loop_delay_seconds_bucket{instance="a", le="0.1"}', values: 0+100x30}
      - {series: 'ridethrough_event_loop_delay_seconds_bucket{instance="a", le="+Inf"}', values: 0+100x30}
      - {series: 'ridethrough_store_size_bytes{instance="a"}', values: 50x9 90x20}
      - {series: 'ridethrough_store_quota_bytes{instance="a"}', values: 100x30}
    alert_rule_test:
      - {eval_time: 9m, alertname: RidethroughEventLoopDelayed, exp_alerts: []}
      - {eval_time: 9m, alertname: RidethroughStoreNearQuota, exp_alerts: []}
      - eval_time: 25m
        alertname: RidethroughEventLoopDelayed
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "More than 1% of the timers of a are over 50 ms late"}
      - eval_time: 25m
        alertname: RidethroughStoreNearQuota
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The store of a uses 90% of its quota"}

  - name: a gateway that is down in the latest epoch
    interval: 1m
    input_series:
      - {series: 'ridethrough_epoch{instance="a"}', values: 1x9 3x5}
      - {series: 'ridethrough_epoch{instance="b"}', values: 2x14}
      - {series: 'ridethrough_member_gateway_state{instance="a", gateway="g", state="down"}', values: 1x14}
    alert_rule_test:
      - {eval_time: 9m, alertname: RidethroughGatewayDown, exp_alerts: []}
      - eval_time: 12m
        alertname: RidethroughGatewayDown
        exp_alerts:
          - exp_labels: {severity: warning, gateway: g}
            exp_annotations: {summary: "Gateway g is down"}

  - name: a gateway that is cut off, overloaded or blocked
    interval: 1m
    input_series:
      - {series: 'ridethrough_gateway_connected{instance="a"}', values: 1x9 0x5}
      - {series: 'ridethrough_gateway_shed_sources{instance="a", pipeline="grid"}', values: 0x9 7x5}
      - {series: 'ridethrough_gateway_kafka_blocked_partitions{instance="a", topic="in", reason="unauthorized"}', values: 0x9 1x5}
    alert_rule_test:
      - {eval_time: 9m, alertname: RidethroughGatewayCutOff, exp_alerts: []}
      - eval_time: 12m
        alertname: RidethroughGatewayCutOff
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a cannot reach the cluster"}
      - {eval_time: 9m, alertname: RidethroughGatewayOverloaded, exp_alerts: []}
      - eval_time: 12m
        alertname: RidethroughGatewayOverloaded
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, pipeline: grid}
            exp_annotations: {summary: "a sheds 7 sources of grid"}
      - {eval_time: 9m, alertname: RidethroughKafkaInputBlocked, exp_alerts: []}
      - eval_time: 12m
        alertname: RidethroughKafkaInputBlocked
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, topic: in, reason: unauthorized}
            exp_annotations: {summary: "a cannot read in: unauthorized"}

  - name: dropped messages
    interval: 1m
    input_series:
      - {series: 'ridethrough_gateway_dropped_messages_total{instance="a", protocol="kafka", reason="malformed"}', values: 0x9 0+1x20}
      - {series: 'ridethrough_gateway_dropped_messages_total{instance="a", protocol="http", reason="duplicate"}', values: 0+9x30}
      - {series: 'ridethrough_gateway_dropped_messages_total{instance="b", protocol="kafka", reason="malformed"}', values: 0x3 1x26}
    alert_rule_test:
      - {eval_time: 7m, alertname: RidethroughMessagesDropped, exp_alerts: []}
      - eval_time: 15m
        alertname: RidethroughMessagesDropped
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, protocol: kafka, reason: malformed}
            exp_annotations: {summary: "a keeps dropping kafka messages: malformed"}

  - name: unusable input
    interval: 1m
    input_series:
      - {series: 'ridethrough_gateway_input_unusable{instance="a", pipeline="grid", input="HTTP", reason="unknown"}', values: _x4 1x5}
    alert_rule_test:
      - {eval_time: 3m, alertname: RidethroughInputUnusable, exp_alerts: []}
      - eval_time: 7m
        alertname: RidethroughInputUnusable
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, pipeline: grid, input: HTTP, reason: unknown}
            exp_annotations: {summary: "a refuses most of HTTP for grid: unknown"}

  - name: gateway inputs and sinks
    interval: 1m
    input_series:
      - {series: 'ridethrough_gateway_readings_total{instance="a", pipeline="grid", outcome="accepted"}', values: 0+90x30}
      - {series: 'ridethrough_gateway_readings_total{instance="a", pipeline="grid", outcome="late"}', values: 0x9 0+10x20}
      - {series: 'ridethrough_gateway_pmu_up{instance="a", address="pmu", id_code="7"}', values: 1x9 0x20}
      - {series: 'ridethrough_gateway_sink_results_total{instance="a", sink="kafka", outcome="written"}', values: 0+60x30}
      - {series: 'ridethrough_gateway_sink_results_total{instance="a", sink="kafka", outcome="lost"}', values: 0x9 0+1x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: RidethroughReadingsRefused, exp_alerts: []}
      - {eval_time: 9m, alertname: RidethroughPmuDown, exp_alerts: []}
      - {eval_time: 9m, alertname: RidethroughSinkLosesResults, exp_alerts: []}
      - eval_time: 25m
        alertname: RidethroughReadingsRefused
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, pipeline: grid}
            exp_annotations: {summary: "a refuses 10% of the readings of grid"}
      - eval_time: 25m
        alertname: RidethroughPmuDown
        exp_alerts:
          - exp_labels: {severity: warning, address: pmu, id_code: "7"}
            exp_annotations: {summary: "PMU 7 at pmu sends no data"}
      - eval_time: 25m
        alertname: RidethroughSinkLosesResults
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, sink: kafka}
            exp_annotations: {summary: "a cannot write results to kafka"}

  - interval: 1m
    input_series:
      - {series: 'ridethrough_operator_failing{instance="a", pipeline="grid", operator="model", role="primary"}', values: _x10 1x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: RidethroughOperatorFailing, exp_alerts: []}
      - eval_time: 15m
        alertname: RidethroughOperatorFailing
        exp_alerts:
          - exp_labels: {severity: critical, pipeline: grid, operator: model}
            exp_annotations: {summary: "Operator model of grid is failing"}

  - name: coverage that alternates between 0 and a half
    interval: 5s
    input_series:
      - {series: 'ridethrough_coverage_ratio{pipeline="grid", output="root"}', values: 1x6 0x2 0.5x2 0x2 0.5x2 0.5x2 0x2 0.5x2 0x2 0x2 0.5x2}
    alert_rule_test:
      - eval_time: 3m
        alertname: RidethroughCoverageCritical
        exp_alerts:
          - exp_labels: {severity: critical, pipeline: grid, output: root}
            exp_annotations: {summary: "grid/root has 50% coverage"}

  - name: an output that only a placer with an old epoch monitors raises no alert
    interval: 1m
    input_series:
      - {series: 'ridethrough_epoch{instance="a"}', values: 6x20}
      - {series: 'ridethrough_monitor_up{instance="a"}', values: 1x20}
      - {series: 'ridethrough_deadline_seconds{instance="a", pipeline="grid", output="root"}', values: 1x20}
      - {series: 'ridethrough_coverage_ratio{instance="a", pipeline="grid", output="root"}', values: 0x20}
      - {series: 'ridethrough_epoch{instance="b"}', values: 5x20}
      - {series: 'ridethrough_monitor_up{instance="b"}', values: 1x20}
      - {series: 'ridethrough_deadline_seconds{instance="b", pipeline="grid", output="root"}', values: 1x20}
      - {series: 'ridethrough_coverage_ratio{instance="b", pipeline="grid", output="root"}', values: 0x20}
      - {series: 'ridethrough_deadline_seconds{instance="b", pipeline="removed", output="root"}', values: 1x20}
      - {series: 'ridethrough_coverage_ratio{instance="b", pipeline="removed", output="root"}', values: 0x20}
    alert_rule_test:
      - eval_time: 5m
        alertname: RidethroughNoResults
        exp_alerts:
          - exp_labels: {severity: critical, pipeline: grid, output: root}
            exp_annotations: {summary: "grid/root delivers no result on time"}

  - name: a lost result before the first scrape of its series
    interval: 1m
    input_series:
      - {series: 'ridethrough_gateway_sink_results_total{instance="a", sink="kafka", outcome="lost"}', values: _x10 1x20}
    alert_rule_test:
      - eval_time: 11m
        alertname: RidethroughSinkLosesResults
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, sink: kafka}
            exp_annotations: {summary: "a cannot write results to kafka"}
      - {eval_time: 17m, alertname: RidethroughSinkLosesResults, exp_alerts: []}

  - name: skipped epoch numbers are not a burst of epochs
    interval: 1m
    input_series:
      - {series: 'ridethrough_epoch{instance="a"}', values: 5x14 1006x10}
    alert_rule_test:
      - {eval_time: 17m, alertname: RidethroughFrequentEpochs, exp_alerts: []}

  - name: alarms and values are judged by the placers that have results
    interval: 1m
    input_series:
      - {series: 'ridethrough_epoch{instance="a"}', values: 9x14}
      - {series: 'ridethrough_epoch{instance="b"}', values: 8x14}
      - {series: 'ridethrough_monitor_up{instance="a"}', values: 1x14}
      - {series: 'ridethrough_monitor_up{instance="b"}', values: 1x14}
      - {series: 'ridethrough_alarm_active{instance="a", pipeline="grid", alarm="low"}', values: 0x4 1x4 0x4}
      - {series: 'ridethrough_alarm_active{instance="b", pipeline="grid", alarm="low"}', values: 0x14}
      - {series: 'ridethrough_alarm_unknown{instance="a", pipeline="grid", alarm="low"}', values: 0x9 1x4}
      - {series: 'ridethrough_alarm_unknown{instance="b", pipeline="grid", alarm="low"}', values: 1x14}
      - {series: 'ridethrough_alarm_unknown{instance="b", pipeline="grid", alarm="removed"}', values: 1x14}
      - {series: 'ridethrough_coverage_ratio{instance="a", pipeline="grid", output="root"}', values: 1x4}
      - {series: 'ridethrough_coverage_ratio{instance="b", pipeline="grid", output="root"}', values: 0.5x4}
      - {series: 'ridethrough_result_value{instance="a", pipeline="grid", output="root", metric="mw", statistic="min"}', values: 3x4}
      - {series: 'ridethrough_result_value{instance="b", pipeline="grid", output="root", metric="mw", statistic="min"}', values: 7x4}
      - {series: 'ridethrough_gateway_webhook_pending{instance="g", webhook="0"}', values: 0 1 0 2x4}
    promql_expr_test:
      - expr: ridethrough:result_value
        eval_time: 2m
        exp_samples:
          - {labels: 'ridethrough:result_value{pipeline="grid", output="root", metric="mw", statistic="min"}', value: 3}
    alert_rule_test:
      - {eval_time: 4m, alertname: RidethroughAlarmActive, exp_alerts: []}
      - eval_time: 5m
        alertname: RidethroughAlarmActive
        exp_alerts:
          - exp_labels: {severity: critical, pipeline: grid, alarm: low}
            exp_annotations: {summary: "Alarm low of grid is active"}
      - {eval_time: 9m, alertname: RidethroughAlarmUnknown, exp_alerts: []}
      - eval_time: 12m
        alertname: RidethroughAlarmUnknown
        exp_alerts:
          - exp_labels: {severity: warning, pipeline: grid, alarm: low}
            exp_annotations: {summary: "Alarm low of grid lacks the results to be evaluated"}
      - {eval_time: 1m, alertname: RidethroughWebhookBlocked, exp_alerts: []}
      - eval_time: 5m
        alertname: RidethroughWebhookBlocked
        exp_alerts:
          - exp_labels: {severity: critical, instance: g, webhook: "0"}
            exp_annotations: {summary: "g has not delivered 2 alarm changes to webhook 0"}

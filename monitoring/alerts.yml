# Every placer reports its own view. Results are judged by the best view, and the placement by the placer with the
# highest epoch, so a placer that is cut off raises no alert about either.
groups:
  - name: ridethrough-results
    rules:
      - record: ridethrough:removed_outputs  # that only placers with an old epoch still monitor
        expr: >-
          ridethrough_deadline_seconds unless on (job, pipeline, output) (
            ridethrough_deadline_seconds
            and on (job, instance) topk by (job) (1, ridethrough_epoch and ridethrough_monitor_up == 1)
          )
      - alert: RidethroughNoResults
        expr: >-
          max by (job, pipeline, output) (ridethrough_coverage_ratio) == 0
          unless on (job, pipeline, output) ridethrough:removed_outputs
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.pipeline }}/{{ $labels.output }} delivers no result on time"
      - alert: RidethroughCoverageCritical
        # After a minute at 0, RidethroughNoResults alone remains.
        expr: >-
          max by (job, pipeline, output) (ridethrough_coverage_ratio) < 0.9
          and max by (job, pipeline, output) (max_over_time(ridethrough_coverage_ratio[1m])) > 0
          unless on (job, pipeline, output) ridethrough:removed_outputs
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.pipeline }}/{{ $labels.output }} has {{ $value | humanizePercentage }} coverage"
      - alert: RidethroughCoverageLow
        expr: >-
          min by (job, pipeline, output) (rate(ridethrough_lost_coverage_seconds_total[5m])) > 0.02
          unless on (job, pipeline, output) ridethrough:removed_outputs
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.pipeline }}/{{ $labels.output }} lacks {{ $value | humanizePercentage }} coverage on average"
      - record: ridethrough:result_value  # of the placer with the best coverage, for alerts on values
        expr: >-
          max by (job, pipeline, output, metric, statistic) (
            ridethrough_result_value
            and on (job, instance, pipeline, output) topk by (job, pipeline, output) (1, ridethrough_coverage_ratio)
          )
      - alert: RidethroughAlarmActive
        # The alarm has its own for_ms.
        expr: max by (job, pipeline, alarm) (ridethrough_alarm_active) == 1
        labels: {severity: critical}
        annotations:
          summary: "Alarm {{ $labels.alarm }} of {{ $labels.pipeline }} is active"
      - alert: RidethroughAlarmUnknown
        expr: >-
          min by (job, pipeline, alarm) (ridethrough_alarm_unknown) == 1
          and on (job, pipeline, alarm) (
            ridethrough_alarm_unknown
            and on (job, instance) topk by (job) (1, ridethrough_epoch and ridethrough_monitor_up == 1)
          )
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Alarm {{ $labels.alarm }} of {{ $labels.pipeline }} lacks the results to be evaluated"

  - name: ridethrough-placement
    rules:
      - alert: RidethroughOperatorFailing
        expr: max by (job, pipeline, operator) (ridethrough_operator_failing) > 0
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: "Operator {{ $labels.operator }} of {{ $labels.pipeline }} is failing"
      - alert: RidethroughOperatorsShed
        expr: >-
          max by (job, pipeline) (ridethrough_shed_operators and on (job, instance) topk by (job) (1, ridethrough_epoch))
          > 0
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} operators of {{ $labels.pipeline }} are shed"
      - alert: RidethroughUnprotected
        expr: >-
          max by (job, pipeline) (
            ridethrough_worst_case_coverage_ratio and on (job, instance) topk by (job) (1, ridethrough_epoch)
          ) < 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "One failure can leave {{ $labels.pipeline }} {{ $value | humanizePercentage }} coverage until its repair"
      - alert: RidethroughClusterDown
        expr: >-
          max by (job, cluster) (ridethrough_cluster_workers_up and on (job, instance) topk by (job) (1, ridethrough_epoch))
          == 0
        for: 5s
        labels: {severity: warning}
        annotations:
          summary: "Cluster {{ $labels.cluster }} has no live worker"
      - alert: RidethroughWorkersDown
        expr: >-
          max by (job, cluster) (
            ridethrough_cluster_workers - (ridethrough_cluster_workers_up > 0)
            and on (job, instance) topk by (job) (1, ridethrough_epoch)
          ) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} workers of {{ $labels.cluster }} are down"
      - alert: RidethroughEvacuated
        expr: max by (job, target, cause) (ridethrough_evacuated and on (job, instance) topk by (job) (1, ridethrough_epoch))
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.target }} is evacuated: {{ $labels.cause }}"
      - alert: RidethroughLinksDetoured
        expr: max by (job, sender, receiver) (ridethrough_detoured_links) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.sender }} reaches {{ $labels.receiver }} only through other domains"
      - alert: RidethroughEpochWithheld
        expr: max by (job) (ridethrough_withheld_epochs and on (job, instance) ridethrough_placer_is_leader == 1) > 0
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: A repair or evacuation is withheld; `ridethrough status` says why
      - alert: RidethroughWrongClock
        expr: max by (job, host) (abs(ridethrough_clock_error_seconds))
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.host }} is {{ $value }} s from fleet time"
      - alert: RidethroughNoCapacityReserve
        expr: >-
          max by (job) (
            sum by (job, instance, domain) (
              ridethrough_cluster_domain * on (job, instance, cluster) group_left ridethrough_cluster_capacity
            )
            - on (job, instance) group_left sum by (job, instance) (ridethrough_cluster_capacity - ridethrough_cluster_load)
            and on (job, instance) topk by (job) (1, ridethrough_epoch)
          ) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Without its largest failure domain, the fleet would lack {{ $value }} units of capacity"
      - alert: RidethroughFrequentEpochs
        # A recovery of the store skips at least 1,000 numbers, which are no epochs.
        expr: >-
          sum_over_time(
            (max by (job) (ridethrough_epoch) - max by (job) (ridethrough_epoch offset 15s > 0) < 1000 >= 0)[10m:15s]
          ) > 30
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} epochs were committed in 10 minutes"

  - name: ridethrough-placers
    rules:
      - alert: RidethroughCertificateExpires
        expr: (min by (job) (ridethrough_certificate_expiry_timestamp_seconds) - time()) / 86400 < 60
        labels: {severity: warning}
        annotations:
          summary: "A certificate expires in {{ $value | printf \"%.0f\" }} days; run `ridethrough configure` and roll out its files"
      - alert: RidethroughNoMajority
        expr: max by (job) (ridethrough_placer_has_majority) == 0 or absent(ridethrough_placer_has_majority)
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: No placer reports a majority, so failures are not repaired
      - alert: RidethroughStoreUnavailable
        expr: max by (job) (ridethrough_store_has_leader) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: etcd has no leader, so no epoch can be committed
      - alert: RidethroughTargetDown
        expr: up{job=~"ridethrough.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped"
      - alert: RidethroughPlacerNotReady
        expr: ridethrough_placer_is_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks an epoch, a leader or a voting store member"
      - alert: RidethroughMonitorDown
        expr: ridethrough_monitor_up == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not report coverage"
      - alert: RidethroughSlowRepair
        expr: >-
          ridethrough_last_commit_seconds > 1
          unless ridethrough_last_commit_seconds == ridethrough_last_commit_seconds offset 10m
        labels: {severity: warning}
        annotations:
          summary: "A repair took {{ $value }} s from detection to commit"
      - alert: RidethroughEventLoopDelayed
        expr: histogram_quantile(0.99, rate(ridethrough_event_loop_delay_seconds_bucket[5m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "More than 1% of the timers of {{ $labels.instance }} are over 50 ms late"
      - alert: RidethroughStoreNearQuota
        expr: ridethrough_store_size_bytes / ridethrough_store_quota_bytes > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The store of {{ $labels.instance }} uses {{ $value | humanizePercentage }} of its quota"

  - name: ridethrough-gateways
    rules:
      - alert: RidethroughReadingsRefused
        expr: >-
          sum by (job, instance, pipeline) (rate(ridethrough_gateway_readings_total{outcome!~"accepted|duplicate"}[5m]))
          / sum by (job, instance, pipeline) (rate(ridethrough_gateway_readings_total[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value | humanizePercentage }} of the readings of {{ $labels.pipeline }}"
      - alert: RidethroughMessagesDropped
        expr: >-
          sum by (job, instance, protocol, reason)
          (increase(ridethrough_gateway_dropped_messages_total{reason!="duplicate"}[2m])) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps dropping {{ $labels.protocol }} messages: {{ $labels.reason }}"
      - alert: RidethroughInputUnusable
        expr: ridethrough_gateway_input_unusable == 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses most of {{ $labels.input }} for {{ $labels.pipeline }}: {{ $labels.reason }}"
      - alert: RidethroughGatewayCutOff
        expr: ridethrough_gateway_connected == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot reach the cluster"
      - alert: RidethroughGatewayDown
        expr: >-
          max by (job, gateway) (
            ridethrough_member_gateway_state{state="down"} and on (job, instance) topk by (job) (1, ridethrough_epoch)
          )
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.gateway }} is down"
      - alert: RidethroughGatewayOverloaded
        expr: ridethrough_gateway_shed_sources > 0
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} sheds {{ $value }} sources of {{ $labels.pipeline }}"
      - alert: RidethroughKafkaInputBlocked
        expr: ridethrough_gateway_kafka_blocked_partitions > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot read {{ $labels.topic }}: {{ $labels.reason }}"
      - alert: RidethroughPmuDown
        expr: max by (job, address, id_code, connector) (ridethrough_gateway_pmu_up) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "PMU {{ $labels.id_code }} at {{ $labels.address }}{{ $labels.connector }} sends no data"
      - alert: RidethroughSinkLosesResults
        # A series that is above 0 at its first scrape has no rate.
        expr: >-
          sum by (job, instance, sink) (
            rate(ridethrough_gateway_sink_results_total{outcome="lost"}[5m]) > 0
            or (
              ridethrough_gateway_sink_results_total{outcome="lost"}
              unless last_over_time(ridethrough_gateway_sink_results_total[1h] offset 5m)
            )
          ) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write results to {{ $labels.sink }}"
      - alert: RidethroughWebhookBlocked
        expr: ridethrough_gateway_webhook_pending > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has not delivered {{ $value }} alarm changes to webhook {{ $labels.webhook }}"

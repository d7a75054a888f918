"""A gateway's Prometheus metrics. Label values come from the configuration or a deployment, never from a request."""

from typing import Any

from prometheus_client import CollectorRegistry, Counter, Gauge, ProcessCollector

NAMESPACE = "ridethrough_gateway"


class GatewayMetrics:
    def __init__(self) -> None:
        self.registry = CollectorRegistry()
        ProcessCollector(registry=self.registry)
        options: dict[str, Any] = {"namespace": NAMESPACE, "registry": self.registry}
        self.epoch = Gauge("epoch", "Number of the latest epoch received", **options)
        self.readings = Counter("readings", "Readings received", ["pipeline", "protocol", "outcome"], **options)
        self.responses = Counter("http_responses", "HTTP responses", ["status"], **options)
        self.dropped_messages = Counter(
            "dropped_messages",
            "Requests, Kafka messages and PMU frames dropped whole",
            ["protocol", "reason"],
            **options,
        )
        self.connected = Gauge("connected", "0 while the gateway is cut off from the cluster", **options)
        self.shed_sources = Gauge("shed_sources", "Sources dropped because of overload", ["pipeline"], **options)
        self.blocked_partitions = Gauge(
            "kafka_blocked_partitions", "Partitions that cannot be read", ["topic", "pipeline", "reason"], **options
        )
        self.unusable_inputs = Gauge(
            "input_unusable",
            "1 while an input drops or refuses most of its data",
            ["pipeline", "input", "reason"],
            **options,
        )
        self.errors = Counter("errors", "Failures of an adapter, after which it retries", ["adapter"], **options)
        options["registry"] = self.output_registry = CollectorRegistry()  # served by the output process
        self.result_streams = Gauge("result_streams", "Open HTTP result streams", **options)
        self.sink_results = Counter(
            "sink_results", "Results written to a sink, or lost", ["sink", "outcome"], **options
        )
        for sink in (
            "archive",
            "kafka",
            "webhook",
        ):  # Prometheus sees an increase only in a series that exists before it
            self.sink_results.labels(sink, "lost")
        self.webhook_pending = Gauge("webhook_pending", "Alarm changes not yet delivered", ["webhook"], **options)
        self.archive_bytes = Gauge("archive_bytes", "Size of the archive", **options)

    def take_error_counts(self) -> dict[str, float]:
        """Return the value of `errors` for each adapter, and reset it."""
        samples = [sample for family in self.errors.collect() for sample in family.samples]
        self.errors.clear()
        return {sample.labels["adapter"]: sample.value for sample in samples if sample.name.endswith("_total")}

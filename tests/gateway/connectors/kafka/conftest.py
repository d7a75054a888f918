import os

import pytest

from tests.gateway.connectors.kafka.brokers import KafkaCluster, find_missing_requirement


def run_brokers():
    if reason := find_missing_requirement():
        (pytest.fail if os.environ.get("CI") == "true" else pytest.skip)(reason)
    with KafkaCluster(2) as running:
        yield running


@pytest.fixture(scope="module")
def kafka():
    yield from run_brokers()


@pytest.fixture
def private_kafka():
    """For a test that pauses a broker, so that no other test depends on its recovery."""
    yield from run_brokers()


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    """Add the brokers' exit statuses and logs to the report of a failed test."""
    report = yield
    for value in getattr(item, "funcargs", {}).values() if report.failed and report.when == "call" else ():
        if isinstance(value, KafkaCluster):
            report.sections.append(("Kafka brokers", value.describe_brokers()))
    return report

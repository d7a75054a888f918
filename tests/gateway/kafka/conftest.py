import os

import pytest

from tests.gateway.kafka.brokers import KafkaCluster, find_missing_requirement


@pytest.fixture(scope="module")
def kafka():
    if reason := find_missing_requirement():
        (pytest.fail if os.environ.get("CI") == "true" else pytest.skip)(reason)
    with KafkaCluster(2) as running:
        yield running

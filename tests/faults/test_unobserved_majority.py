"""A placer majority whose commits reach no client."""

import pytest

from tests.faults.harness import run_scenario_file

pytestmark = pytest.mark.cluster


async def test_majority_behind_an_outbound_partition_commits_the_repair_before_the_heal(tmp_path):
    outcome = await run_scenario_file(tmp_path, "unobserved_majority")
    assert outcome.list_epochs(2, 12.5) == []
    assert outcome.list_log_entries("committed an epoch", 2, 12)

"""Full and slow disks under whole placers, with load and a repair. tests/store has the same faults for etcd alone."""

import os
import resource
import shutil

import pytest

from ridethrough.model.scenario import Action
from ridethrough.testbed.timeline import sleep_until
from tests.faults.harness import find_placer_processes, run_scenario_file

pytestmark = pytest.mark.cluster

SLOW_ETCD = """#!/bin/sh
case "$1" in
    --name=*[01]) exec strace -D -f -qq -A -o {trace_path} -e trace=fdatasync -e signal=none \\
        -e inject=fdatasync:delay_enter=400000:when=8+ {etcd_path} "$@" ;;
    *) exec {etcd_path} "$@" ;;
esac
"""


def check_commits(outcome):
    assert [fault.action for fault in outcome.report.faults if fault.commit_seconds] == [Action.CRASH]
    assert "inventory" in [epoch.cause for epoch in outcome.list_epochs()]


async def test_a_repair_and_a_change_commit_while_the_leaders_disk_is_full(tmp_path):
    async def refuse_writes(client, run):
        """Every write to a file fails in the placer and in each etcd that it starts, as on a full disk."""
        await sleep_until(run.start_time + 3.9)
        leader = (await client.admin.get_status()).leader
        placer = (await find_placer_processes(run))[f"placer:{leader}"]
        for process in (placer, *placer.children()):
            process.rlimit(resource.RLIMIT_FSIZE, (0, 0))
        await sleep_until(run.start_time + 14)
        return (await client.admin.get_health())[leader]

    outcome = await run_scenario_file(tmp_path, "impaired_disks", probe=refuse_writes)
    assert not outcome.probe_result.is_ready
    check_commits(outcome)


async def test_a_repair_and_a_change_commit_while_two_disks_are_slow(tmp_path, monkeypatch):
    wrapper_path, trace_path = tmp_path / "etcd", tmp_path / "syncs.trace"
    wrapper_path.write_text(SLOW_ETCD.format(trace_path=trace_path, etcd_path=shutil.which("etcd")))
    wrapper_path.chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    check_commits(await run_scenario_file(tmp_path, "impaired_disks"))
    assert "DELAYED" in trace_path.read_text()

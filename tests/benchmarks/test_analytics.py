"""The analytics benchmark's checker accepts a real run, and rejects each kind of wrong state."""

import copy
import subprocess
import sys

import pytest
from msgspec.structs import replace

from benchmarks.main_job.analytics_check import AnalyticsHistory
from benchmarks.main_job.analytics_workload import AUDITED_WINDOWS, decode_members, encode_members
from ridethrough.testbed.history.files import read_history
from ridethrough.testbed.history.records import ResultReceived

pytestmark = pytest.mark.cluster
OUTPUT = "oscillation-root"


def test_the_checker_finds_repeated_and_missing_windows_and_wrong_payloads(tmp_path):
    options = (
        "--scale 0.005 --clusters 5 --placers 1 --model-cpu 0.01 --actions crash --phases 0.5 --targets root:power"
    )
    arguments = ["run", tmp_path, "faults", *options.split(), "--warm-up=9", "--outage=2", "--settle=2"]
    subprocess.run([sys.executable, "-m", "benchmarks.main_job.analytics", *arguments], check=True, timeout=600)
    records = read_history(tmp_path)
    result = [item for item in records if isinstance(item, ResultReceived) and item.output == OUTPUT][-2]
    window, history = result.window_start_ms // 1000, AnalyticsHistory(records)

    def check_payload(change):
        payload = copy.deepcopy(result.payload)
        change(payload)
        history.results[window] = {OUTPUT: replace(result, payload=payload)}
        return history.check_states(window, window - 5)

    def drop_window(payload):
        members, source_count = decode_members(payload["audit"]["members"]), len(history.pipeline.sources)
        members.remove((window - 2) % AUDITED_WINDOWS * source_count + result.covered.min())
        payload["audit"]["members"] = encode_members(members)

    assert check_payload(lambda _: None) == ([], [])
    assert check_payload(lambda payload: payload["audit"].update(count=payload["audit"]["count"] + 1))[0] == [OUTPUT]
    assert check_payload(lambda payload: payload["audit"].update(sum=payload["audit"]["sum"] + 1))[0] == [OUTPUT]
    assert check_payload(lambda payload: payload["ranking"][0].update(amplitude=1.0))[0] == [OUTPUT]
    assert check_payload(drop_window) == ([OUTPUT], [OUTPUT])

"""Run the main job on a loopback Flink cluster and print each trial's report as one JSON line."""

import argparse
import dataclasses
import json
import re
import signal
import sys
from pathlib import Path

import msgspec

from .faults import FAULT_SIGNALS, Fault
from .settings import FlinkSettings, get_tuned_settings
from .timeout_search import DEFAULT_TIMEOUTS_MS, probe_timeouts
from .trial import TrialReport, run_flink_trial

SETTING_OPTIONS = {
    "heartbeat_timeout_ms": "heartbeat and ZooKeeper session timeout",
    "heartbeat_interval_ms": "heartbeat interval; capped at a third of the timeout",
    "checkpoint_interval_ms": "checkpoint interval, for a pipeline with models",
    "reader_count": "parallelism of the source",
    "batches_per_window": "batches per window and leaf subtask",
    "taskmanager_heap_mb": "maximum heap of a TaskManager",
}
TRIAL_OPTIONS = {
    "warmup_restart_count": "unmeasured job restarts that warm up the failover code",
    "warmup_s": "unmeasured seconds after each job submission",
    "steady_s": "measured seconds without a fault",
    "restored_s": "seconds of full coverage that end the observation of a fault",
}


def parse_fault(text: str) -> Fault:
    match = re.fullmatch(rf"({'|'.join(FAULT_SIGNALS)})(\+leader)?(?:@(\d+))?", text)
    if match is None:
        raise argparse.ArgumentTypeError(f"{text!r} does not match {'|'.join(FAULT_SIGNALS)}[+leader][@OFFSET_MS]")
    fault = Fault(match[1], fail_leader=bool(match[2]))
    return fault._replace(offset_ms=int(match[3])) if match[3] else fault


def parse_override(text: str) -> tuple[str, str]:
    key, separator, value = text.partition("=")
    if not separator:
        raise argparse.ArgumentTypeError(f"{text!r} does not match KEY=VALUE")
    return key, value


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.peers.flink", description=__doc__)
    add_option = parser.add_argument
    add_option("pipeline_path", type=Path, metavar="PIPELINE", help="pipeline in JSON")
    add_option("--workers", type=int, default=10, help="TaskManager count (default: 10)")
    add_option("--faults", type=parse_fault, nargs="+", default=[], metavar="crash|pause[+leader][@OFFSET_MS]")
    add_option("--profile", choices=["tuned", "default"], default="tuned", help="failover settings (default: tuned)")
    add_option("--high-availability", action="store_true", help="add ZooKeeper and a standby; implied by +leader")
    add_option(
        "--search-timeouts-ms",
        type=int,
        nargs="*",
        metavar="MS",
        help=f"repeat the trial at each heartbeat timeout until one is unstable (default: {DEFAULT_TIMEOUTS_MS})",
    )
    for name, description in (SETTING_OPTIONS | TRIAL_OPTIONS).items():
        add_option(f"--{name.replace('_', '-')}", type=int, metavar="N", help=description)
    add_option("--set", type=parse_override, action="append", default=[], metavar="KEY=VALUE", help="Flink option")
    add_option("--java-option", action="append", default=[], help="JVM option, such as --java-option=-Xms128m")
    add_option("--log-directory", type=Path, help="keep the configuration and the logs in this directory")
    return parser.parse_args()


def select_options(options: argparse.Namespace, names: dict[str, str]) -> dict[str, int]:
    return {name: value for name, value in vars(options).items() if name in names and value is not None}


def run_command(options: argparse.Namespace) -> int:
    profile = get_tuned_settings(options.workers) if options.profile == "tuned" else FlinkSettings()
    settings = dataclasses.replace(
        profile,
        java_options=(*profile.java_options, *options.java_option),
        config_overrides=dict(options.set),
        **select_options(options, SETTING_OPTIONS),
    )

    def run_trial(trial_settings: FlinkSettings) -> TrialReport:
        return run_flink_trial(
            options.pipeline_path,
            options.workers,
            options.faults,
            settings=trial_settings,
            high_availability=options.high_availability,
            log_directory=options.log_directory,
            **select_options(options, TRIAL_OPTIONS),
        )

    if options.search_timeouts_ms is None:
        report = run_trial(settings)
        print(json.dumps(dataclasses.asdict(report)))
        return 0 if report.valid else 1
    lowest_timeout_ms = None
    for probe in probe_timeouts(run_trial, settings, options.search_timeouts_ms or DEFAULT_TIMEOUTS_MS):
        print(json.dumps(dataclasses.asdict(probe)), flush=True)
        if probe.stable:
            lowest_timeout_ms = probe.heartbeat_timeout_ms
    print(json.dumps({"lowest_stable_timeout_ms": lowest_timeout_ms}))
    return 0 if lowest_timeout_ms else 1


def main() -> int:
    # Convert SIGTERM to SystemExit, so that temporary files are removed.
    signal.signal(signal.SIGTERM, lambda signal_number, _: sys.exit(128 + signal_number))
    try:
        return run_command(parse_options())
    except (ValueError, FileNotFoundError, msgspec.DecodeError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    except (OSError, RuntimeError) as error:
        print(f"error: {error}; --log-directory keeps Flink's logs", file=sys.stderr)
        return 1


if __name__ == "__main__":
    sys.exit(main())

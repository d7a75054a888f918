"""Renders the phases of a traced run."""

from collections.abc import Sequence

from ridethrough.cli.views.terminal import console, create_table
from ridethrough.testbed.cpu_usage import HostUsage
from ridethrough.testbed.trace.phases import Phase, Phases


def print_phases(phases: Phases, start_time: float) -> None:
    for fault in phases.faults:
        _print_phase_table(f"{fault.action} at {fault.time - start_time:.2f} s, in ms after it", fault.phases)
    _print_phase_table(f"Median of {phases.window_count:,} windows, in ms after the end", phases.window)
    latencies = ", ".join(f"{name} {value:.1f}" for name, value in phases.latency_ms.items())
    console.print(f"latency in ms: {latencies or 'no result'}; {phases.frames_per_window:,.0f} frames per window")
    offsets = ", ".join(f"{name} {value:+.1f}" for name, value in phases.clock_offsets_ms.items())
    console.print(f"round trip {phases.round_trip_ms:.1f} ms; clock offsets in ms: {offsets}", "\n")
    rows = [
        (
            *(item.name, f"{item.window_share:.0%}", f"{item.input_ms:.1f}", f"{item.output_ms:.1f}"),
            *(f"{item.stolen_share:.0%}", f"{item.waiting_cores:.2f}"),
        )
        for item in phases.stragglers
    ]
    headers = "Last leaves", "Windows", "Rows at", "Sent at", "Stolen CPU", "Waiting cores"
    console.print(create_table(*headers, numeric=slice(1, None), rows=rows), "")
    if phases.usage is not None:
        _print_usage(phases.usage, phases)


def _print_phase_table(title: str, phases: Sequence[Phase]) -> None:
    rows = [
        (
            item.name,
            f"{item.node_count:,}",
            *(f"{value:.1f}" for value in (item.half_ms, item.ninety_percent_ms, item.last_ms, item.limit_ms)),
        )
        for item in phases
    ]
    console.print(create_table(title, "Nodes", "Half", "90%", "Last", "Limit", numeric=slice(1, None), rows=rows), "")


def _print_usage(usage: HostUsage, phases: Phases) -> None:
    rows = [
        (
            kind,
            *(f"{item:.2f}" for item in (cores, usage.system_cores[kind], usage.waiting_cores[kind])),
            f"{phases.memory_bytes[kind] / 1e9:.2f}" if kind in phases.memory_bytes else "-",
        )
        for kind, cores in usage.cores.items()
        if cores
    ]
    headers = "Processes", "Cores", "In the kernel", "Waiting for a core", "Memory (GB)"
    console.print(create_table(*headers, numeric=slice(1, None), rows=rows), "")
    console.print(
        f"the median host is {usage.busy_share:.0%} busy, waits {usage.disk_wait_share:.1%} for its disk, and loses "
        f"{usage.stolen_share:.0%} of its CPU time (at most {phases.max_stolen_share:.0%}); "
        f"all hosts send {usage.sent_bytes_per_second * 8 / 1e6:,.0f} Mbit/s",
        "\n",
    )

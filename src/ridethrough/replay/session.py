"""One replay: reads the whole recording, so that an invalid one yields no result, and then runs its windows."""

from collections.abc import Callable, Iterator
from pathlib import Path

from ridethrough.client.producer import kernel_loading as producer_kernels
from ridethrough.client.producer.reports import Outcome
from ridethrough.gateway.formats.name_table import build_name_table, find_names
from ridethrough.gateway.formats.readings import Readings, Schema
from ridethrough.model.arrays import NO_INDICES
from ridethrough.model.data.result import Result
from ridethrough.model.documents.messages import prefix_errors, quote_value
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.pipeline import Pipeline
from ridethrough.replay.dataflow import LocalDataflow
from ridethrough.replay.recording import read_recording
from ridethrough.replay.window_index import WindowIndex
from ridethrough.solver.kernel_cache import load_from_cache
from ridethrough.worker.dataflow.tables import kernel_loading as table_kernels

MIN_TIMESTAMP_NS, MAX_TIMESTAMP_NS = 10**17, 4 * 10**18  # from 1973 to 2096; any other is in another unit, or wrong
MAX_REPORTED_NAME_COUNT = 5


def _look_up_names() -> None:
    find_names(build_name_table([]), b"", NO_INDICES.copy(), NO_INDICES.copy())


def _load_kernels() -> None:
    """Loading a kernel at its first call would also import Numba's compiler, which takes half a second."""
    producer_kernels.load_or_compile(is_numba_shared=False)
    table_kernels.load_kernels()
    load_from_cache(_look_up_names)


class ReplaySession:
    """Each `on_progress` gets the finished share of its step."""

    def __init__(self, pipeline: Pipeline) -> None:
        _load_kernels()
        self._dataflow, self._index, self._schema = LocalDataflow(pipeline), WindowIndex(pipeline.window_ms), Schema()
        catalog = self._dataflow.view.catalog
        self._schema.update_names(catalog.source_names, pipeline.metrics, aliases=catalog.aliases or None)
        self._unknown_names: dict[str, None] = {}
        self._is_any_known = False

    def load_recording(self, path: Path, on_progress: Callable[[float], None]) -> None:
        with prefix_errors(str(path)):
            for readings in read_recording(path, self._schema, on_progress):
                self._check_readings(readings)
                self._index.add_readings(readings)
            if not self._index.reading_count:
                raise InvalidInputError("the recording has no readings")
            if not self._is_any_known:
                raise InvalidInputError(f"no reading has a source and a metric of the pipeline{self._format_unknown()}")

    def iterate_results(self, on_progress: Callable[[float], None]) -> Iterator[Result]:
        """Yield the results by window, and within a window in the order of the outputs."""
        reading_count = 0
        for window, parts in self._index.iterate_windows():
            yield from self._dataflow.run_window(window, parts)
            reading_count += sum(len(part.sources) for part in parts)
            on_progress(reading_count / self._index.reading_count)

    def list_errors(self) -> list[str]:
        return self._dataflow.hosted.list_errors()

    def describe_refusals(self) -> str:
        """Return an empty string if every reading was accepted."""
        counters, causes = self._dataflow.reducer.counters, [outcome.name.lower() for outcome in Outcome if outcome]
        if not (counts := [f"{count:,} {cause}" for cause in causes if (count := getattr(counters, cause))]):
            return ""
        return f"Refused, of {self._index.reading_count:,} readings: {', '.join(counts)}{self._format_unknown()}"

    def close(self) -> None:
        self._index.close()

    def _check_readings(self, readings: Readings) -> None:
        timestamps = readings.timestamps
        if len(timestamps) and not MIN_TIMESTAMP_NS <= timestamps.min() <= timestamps.max() <= MAX_TIMESTAMP_NS:
            row = int(((timestamps < MIN_TIMESTAMP_NS) | (timestamps > MAX_TIMESTAMP_NS)).argmax())
            raise InvalidInputError(
                f"reading {self._index.reading_count + row + 1:,} has timestamp_ns {timestamps[row]}; "
                f"expected Unix nanoseconds, from {MIN_TIMESTAMP_NS:.0e} to {MAX_TIMESTAMP_NS:.0e}"
            )
        self._is_any_known = self._is_any_known or bool(((readings.sources >= 0) & (readings.metrics >= 0)).any())
        if len(self._unknown_names) < MAX_REPORTED_NAME_COUNT:
            self._unknown_names |= dict.fromkeys(readings.unknown_names)

    def _format_unknown(self) -> str:
        names = ", ".join(map(quote_value, list(self._unknown_names)[:MAX_REPORTED_NAME_COUNT]))
        return f"; the unknown names include {names}" if names else ""

"""Finds the highest rate that one gateway carries whole, doubles it, and compares the coverage with the best possible.

    python -m benchmarks.ingestion.gateway_overload CASE ... --rate FIRST_GUESS [options of benchmarks.ingestion.ingest]

The best possible coverage is that of the half of the readings with the most value. `--competitors` lowers the gateway's
capacity, so that the senders need fewer cores.
"""

import json
import statistics
import sys
from argparse import Namespace
from functools import cache

import numpy as np

from benchmarks.ingestion import ingest

RATE_STEP = 1.1
PROBE_OPTIONS = {"warm_up": 8, "duration": 10}  # ten windows include a burst


def measure_rate(name, arguments, rate, **options):
    arguments = Namespace(**vars(arguments) | options | {"rate": round(rate)})
    figures = ingest.measure_case(ingest.select_traffic(name, arguments), arguments)
    print(json.dumps({"rate": round(rate), **figures}), file=sys.stderr, flush=True)
    if figures["wrong_results"]:
        sys.exit(f"{figures['wrong_results']} results are wrong")
    return figures


def find_saturation_rate(name, arguments):
    @cache
    def is_carried(exponent):
        figures = measure_rate(name, arguments, arguments.rate * RATE_STEP**exponent, **PROBE_OPTIONS)
        return figures["lost_coverage_seconds"] == 0

    exponent = 0
    while not is_carried(exponent) or is_carried(exponent + 2):
        exponent += 2 if is_carried(exponent) else -2
    return arguments.rate * RATE_STEP ** (exponent + is_carried(exponent + 1))


def compute_best_coverage(name, arguments, rate):
    traffic = ingest.select_traffic(name, Namespace(**vars(arguments) | {"rate": round(rate)}))
    model = ingest.make_workload(traffic, arguments)[0]
    order = np.argsort(-model.index.weights / model.mean_counts)
    return model.index.weights[order][model.mean_counts[order].cumsum() <= model.mean_counts.sum() / 2].sum()


def main():
    parser = ingest.create_parser()
    parser.description = __doc__
    parser.add_argument("--no-search", action="store_true", help="--rate is the saturation rate")
    arguments = parser.parse_args()
    if not arguments.rate:
        parser.error("--rate is required")
    for name in arguments.cases:
        rate = arguments.rate if arguments.no_search else find_saturation_rate(name, arguments)
        figures = measure_rate(name, arguments, 2 * rate)
        coverage, best = (
            statistics.mean(figures["coverage_by_window"]),
            compute_best_coverage(name, arguments, 2 * rate),
        )
        summary = {"saturation_rate": rate, "coverage": coverage, "best_coverage": best, "ratio": coverage / best}
        print(json.dumps({"case": name} | {key: round(value, 2) for key, value in summary.items()}), flush=True)


if __name__ == "__main__":
    main()

"""Prints how a group of machines spent an interval, from one output file of `bench.machine_sampler` for each.

Every figure is a rate: cores for `cpu:`, `running:` and `queued:`, MB/s for `_mb`, and a share for `disk_busy`.
"""

import argparse
import collections
import json
import statistics
from collections.abc import Iterable
from pathlib import Path

from bench.local_cluster import Json

MIN_PRINTED_RATE = 0.02


def compute_rates(samples: Iterable[Json], begin: float, end: float) -> dict[str, float]:
    """A sample counts in proportion to its overlap with the interval. Raises ValueError if none overlaps."""
    totals: dict[str, float] = collections.defaultdict(float)
    covered_seconds = 0.0
    for sample in samples:
        overlap_seconds = min(end, sample["end"]) - max(begin, sample["begin"])
        if overlap_seconds > 0:
            covered_seconds += overlap_seconds
            for name, increment in sample["increments"].items():
                totals[name] += increment * overlap_seconds / (sample["end"] - sample["begin"])
    if not covered_seconds:
        raise ValueError(f"no sample lies between begin={begin} and end={end}")
    return {name: total / covered_seconds for name, total in totals.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--begin", type=float, required=True, help="Unix time")
    parser.add_argument("--end", type=float, required=True, help="Unix time")
    parser.add_argument("paths", type=Path, nargs="+")
    options = parser.parse_args()
    machine_rates = [
        compute_rates(map(json.loads, path.read_text().splitlines()), options.begin, options.end)
        for path in options.paths
    ]
    print(f"{f'{len(machine_rates)} machines':40} {'mean':>8} {'median':>8} {'maximum':>8}")
    for name in sorted({name for rates in machine_rates for name in rates}):
        values = [rates.get(name, 0) for rates in machine_rates]
        if max(values) >= MIN_PRINTED_RATE:
            print(f"{name:40} {statistics.mean(values):8.2f} {statistics.median(values):8.2f} {max(values):8.2f}")


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Reduces one machine's recordings to a file that is small enough to collect from every machine.

Usage: summarize.py RECORDING_DIRECTORY START_SECONDS OUTPUT_FILE

The output is compressed JSON, with one entry per period from the Unix time START_SECONDS on.
"""

import gzip
import json
import math
import sys
from collections import defaultdict
from pathlib import Path
from typing import Any

from probe import STAGES, read_probes
from sample import PERIOD_SECONDS

BUCKETS_PER_DOUBLING = 4


def compute_bucket_index(millis: float) -> int:
    return round(BUCKETS_PER_DOUBLING * math.log2(max(millis, 0.01)))


def compute_bucket_millis(bucket_index: int) -> float:
    return 2 ** (bucket_index / BUCKETS_PER_DOUBLING)


def summarize_probes(directory: Path, start_seconds: int) -> dict[int, Any]:
    """Returns, by period, host and bucket of round trips, the count and each stage's sum in ms."""
    periods: dict[int, Any] = defaultdict(lambda: defaultdict(dict))
    if not (directory / "probes").exists():
        return periods
    hosts = (directory / "hosts").read_text().split()
    for probe in read_probes(directory / "probes"):
        period = probe.times[0] // 10**9 // PERIOD_SECONDS * PERIOD_SECONDS
        if period >= start_seconds:
            buckets = periods[period][hosts[probe.host_index]]
            index = compute_bucket_index(probe.compute_round_trip_ms())
            sums = buckets.get(index, [0] * (1 + len(STAGES)))
            buckets[index] = [round(a + b, 2) for a, b in zip(sums, [1, *probe.compute_stages_ms()])]
    return periods


def write_summary(directory: Path, start_seconds: int, path: Path) -> None:
    probes = summarize_probes(directory, start_seconds)
    samples = map(json.loads, (directory / "samples").read_text().splitlines())
    periods = [
        sample | {"probes": probes[sample["start_seconds"]]}
        for sample in samples
        if sample["start_seconds"] >= start_seconds
    ]
    path.write_bytes(gzip.compress(json.dumps(periods, separators=(",", ":")).encode()))


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    write_summary(Path(sys.argv[1]), int(sys.argv[2]), Path(sys.argv[3]))

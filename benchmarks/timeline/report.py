#!/usr/bin/env python3
"""Prints where the machines' time went in a run, and the bare round trips during it.

Usage: report.py CONF_DIRECTORY START_SECONDS DURATION_SECONDS SUMMARY_FILE...

Each SUMMARY_FILE is an output of summarize.py, and is named HOST.ANYTHING.
"""

import gzip
import json
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from probe import STAGES
from sample import PERIOD_SECONDS
from summarize import compute_bucket_millis

MIN_REPORTED_CORES = 0.02
SLOW_SHARE = 0.01

Period = dict[str, Any]
Bucket = tuple[int, list[float]]


def read_roles(conf_directory: Path) -> dict[str, tuple[str, str]]:
    """Returns each host's role, and its node id or region."""
    roles = {}
    for line in (conf_directory / "nodes.txt").read_text().splitlines():
        node_id, host, _ = line.split()
        roles[host] = ("read replica" if "-r" in node_id else "voter", node_id)
    for line in (conf_directory / "clients.txt").read_text().splitlines():
        region, host = line.split()
        roles[host] = ("client", region)
    return roles


def print_counters(role: str, periods_by_host: dict[str, list[Period]]) -> None:
    means: dict[str, dict[str, float]] = defaultdict(lambda: dict.fromkeys(periods_by_host, 0.0))
    for host, periods in periods_by_host.items():
        for period in periods:
            for name, rate in period["rates"].items():
                means[name][host] += rate / len(periods)
    print(f"\n{role + ', per second':34}{'median':>12}{'90%':>12}{'highest':>12}")
    for name, mean_by_host in sorted(means.items()):
        ranked = sorted((mean, host) for host, mean in mean_by_host.items())
        if ranked[-1][0] >= MIN_REPORTED_CORES:
            values = [ranked[int(share * len(ranked))][0] for share in (0.5, 0.9)] + [ranked[-1][0]]
            digit_count = 2 if values[-1] < 100 else 0
            print(f"{name:34}", *(f"{value:11.{digit_count}f}" for value in values), ranked[-1][1])


def list_buckets(periods: list[Period], target_host: str | None = None) -> Iterator[Bucket]:
    for period in periods:
        for host, buckets in period["probes"].items():
            if target_host in (None, host):
                yield from ((int(index), sums) for index, sums in buckets.items())


def print_round_trips(label: str, unsorted_buckets: Iterable[Bucket]) -> None:
    buckets = sorted(unsorted_buckets)
    total_count = sum(sums[0] for _, sums in buckets)
    percentiles = {}
    slow_sums = [0.0] * (1 + len(STAGES))
    count = 0.0
    for index, sums in buckets:
        count += sums[0]
        for share in (0.5, 0.9, 0.99, 0.999):
            if count >= share * total_count:
                percentiles.setdefault(share, compute_bucket_millis(index))
        if count > (1 - SLOW_SHARE) * total_count:
            slow_sums = [a + b for a, b in zip(slow_sums, sums)]
    if buckets:
        values = [*percentiles.values(), *(value / slow_sums[0] for value in slow_sums[1:])]
        print(f"{label:26}{total_count:9.0f}", *(f"{value:9.1f}" for value in values))


def print_report(conf_directory: Path, start_seconds: float, duration_seconds: float, paths: list[Path]) -> None:
    roles = read_roles(conf_directory)
    periods_by_role: dict[str, dict[str, list[Period]]] = defaultdict(dict)
    for path in paths:
        host = path.name.partition(".")[0]
        if host in roles:
            periods_by_role[roles[host][0]][host] = [
                period
                for period in json.loads(gzip.decompress(path.read_bytes()))
                if 0 <= period["start_seconds"] - start_seconds <= duration_seconds - PERIOD_SECONDS
            ]
    for role, periods_by_host in sorted(periods_by_role.items()):
        print_counters(role, periods_by_host)
    print("\nBare round trips in ms, and the mean stages of the slowest 1%")
    print(" " * 25, *(f"{name:>9}" for name in ("count", "p50", "p90", "p99", "p99.9", *STAGES)))
    clients = periods_by_role["client"]
    for region in sorted({roles[host][1] for host in clients}):
        periods = [period for host in clients if roles[host][1] == region for period in clients[host]]
        print_round_trips(f"region {region}", list_buckets(periods))
    for host, (role, name) in roles.items():
        if role == "client":
            print_round_trips(f"from {host} in {name}", list_buckets(clients.get(host, [])))
        else:
            print_round_trips(f"to {host}, {name}", list_buckets(sum(clients.values(), []), host))


if __name__ == "__main__":
    if len(sys.argv) < 5:
        sys.exit(__doc__)
    print_report(Path(sys.argv[1]), float(sys.argv[2]), float(sys.argv[3]), list(map(Path, sys.argv[4:])))

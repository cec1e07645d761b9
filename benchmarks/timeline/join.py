#!/usr/bin/env python3
"""Adds to each slow read the bare round trip of a probe that left at the same time.

Usage: join.py CONF_DIRECTORY RECORDING_DIRECTORY SLOW_READS_FILE

SLOW_READS_FILE is what a load process wrote for `bench --slow-reads`. Prints it with the column
bare_round_trip, in microseconds, which is empty for a read without such a probe.
"""

import csv
import sys
from bisect import bisect_left
from collections import defaultdict
from pathlib import Path

from probe import read_probes

MAX_DISTANCE_MICROS = 1500
STAGES_BEFORE_SEND = ("start_us", "generator", "queue", "cache_wait", "send_delay", "retry")


def print_joined_reads(conf_directory: Path, directory: Path, path: Path) -> None:
    host_by_node = dict(line.split()[:2] for line in (conf_directory / "nodes.txt").read_text().splitlines())
    hosts = (directory / "hosts").read_text().split()
    probes_by_host: dict[str, list[tuple[int, int]]] = defaultdict(list)
    for probe in read_probes(directory / "probes"):
        round_trip_micros = round(probe.compute_round_trip_ms() * 1000)
        probes_by_host[hosts[probe.host_index]].append((probe.times[1] // 1000, round_trip_micros))
    for probes in probes_by_host.values():
        probes.sort()
    reader = csv.DictReader(path.read_text().splitlines())
    writer = csv.DictWriter(sys.stdout, [*(reader.fieldnames or ()), "bare_round_trip"])
    writer.writeheader()
    for row in reader:
        sent_micros = sum(int(row[name]) for name in STAGES_BEFORE_SEND)
        probes = probes_by_host[host_by_node.get(row["node"], "")]
        index = bisect_left(probes, (sent_micros - MAX_DISTANCE_MICROS, 0))
        if index < len(probes) and probes[index][0] <= sent_micros + MAX_DISTANCE_MICROS:
            row["bare_round_trip"] = probes[index][1]
        writer.writerow(row)


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    print_joined_reads(*map(Path, sys.argv[1:]))

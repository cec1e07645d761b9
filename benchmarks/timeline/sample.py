#!/usr/bin/env python3
"""Appends a machine's counters to a file, as one JSON line per period of the wall clock.

Usage: sample.py OUTPUT_FILE

Each line has the period's start, and the counters' increase per second. Times are in cores.
"""

import json
import re
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

PERIOD_SECONDS = 5
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_SECOND = 100
SECTOR_BYTES = 512
MIN_REPORTED_RATE = 0.002

Counters = dict[tuple[str, str], float]


def read_machine_counters() -> Counters:
    """Returns the counters by name and source. Those of one name are summed after subtraction."""
    counters: Counters = {}
    cpu_ticks = Path("/proc/stat").read_text().split()[1:]
    for state, ticks in zip(CPU_STATES, cpu_ticks):
        counters[f"cpu.{state}", ""] = int(ticks) / TICKS_PER_SECOND
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        device, *values = line.replace(":", " ").split()
        for name, index in (("bytes_in", 0), ("packets_in", 1), ("bytes_out", 8), ("packets_out", 9)):
            counters[f"net.{device}.{name}", ""] = int(values[index])
        counters[f"net.{device}.drops", ""] = int(values[3]) + int(values[11])
    snmp_lines = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    for names, values in zip(snmp_lines[::2], snmp_lines[1::2]):
        for name, value in zip(names[1:], values[1:]):
            if name in ("RetransSegs", "RcvbufErrors", "InSegs", "OutSegs", "InDatagrams"):
                counters[f"{names[0][:-1].lower()}.{name}", ""] = int(value)
    for path in Path("/sys/block").glob("[vsn]*/stat"):
        values = path.read_text().split()
        counters["disk.bytes_read", str(path)] = int(values[2]) * SECTOR_BYTES
        counters["disk.bytes_written", str(path)] = int(values[6]) * SECTOR_BYTES
        counters["disk.busy", str(path)] = int(values[9]) / 1000
    return counters


def read_thread_counters() -> Counters:
    """Returns the time that each kind of thread ran, and the time that it waited for a core."""
    counters: Counters = {}
    for directory in Path("/proc").glob("[0-9]*/task/*"):
        with suppress(FileNotFoundError, ProcessLookupError):
            name = re.sub(r"[-#/:_]*\d+", "", (directory / "comm").read_text().strip())
            run_nanos, wait_nanos, _ = (directory / "schedstat").read_text().split()
            counters[f"run.{name}", directory.name] = int(run_nanos) / 1e9
            counters[f"wait.{name}", directory.name] = int(wait_nanos) / 1e9
    return counters


def record_samples(path: Path) -> None:
    previous: Counters = {}
    with path.open("w", buffering=1) as output:
        while True:
            time.sleep(PERIOD_SECONDS - time.time() % PERIOD_SECONDS)
            start_seconds = (round(time.time() / PERIOD_SECONDS) - 1) * PERIOD_SECONDS
            current = read_machine_counters() | read_thread_counters()
            rates: Counter[str] = Counter()
            for key in current.keys() & previous.keys():
                rates[key[0]] += (current[key] - previous[key]) / PERIOD_SECONDS
            previous = current
            reported = {name: round(rate, 3) for name, rate in rates.items() if rate >= MIN_REPORTED_RATE}
            print(json.dumps({"start_seconds": start_seconds, "rates": reported}), file=output)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    record_samples(Path(sys.argv[1]))

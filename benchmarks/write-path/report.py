#!/usr/bin/env python3
"""Prints each step that write-load reports on standard input, with the nodes' costs during it.

Usage: report.py STEP_S NODE_PID...
"""
import collections
import json
import pathlib
import re
import sys

ROW_BYTES = 216
THREAD_GROUP_COUNT = 8


def read_thread_micros(pids: list[str]) -> dict[tuple[str, str], float]:
    """Returns the CPU time of each thread, by its group's name and its id."""
    micros = {}
    for thread in (thread for pid in pids for thread in pathlib.Path("/proc", pid, "task").iterdir()):
        try:
            name = re.sub(r"^currant-|[-#\d\s]+$", "", (thread / "comm").read_text())
            micros[name, thread.name] = int((thread / "schedstat").read_text().split()[0]) / 1000
        except (FileNotFoundError, ProcessLookupError):
            continue
    return micros


def read_written_bytes(pids: list[str]) -> int:
    """Uses wchar, since write_bytes counts a whole large folio each time that a flush dirties it."""
    lines = (line for pid in pids for line in pathlib.Path("/proc", pid, "io").read_text().splitlines())
    return sum(int(line.split()[1]) for line in lines if line.startswith("wchar"))


def main() -> None:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    step_seconds, pids = int(sys.argv[1]), sys.argv[2:]
    previous_micros, previous_bytes = read_thread_micros(pids), read_written_bytes(pids)
    print("offered/s  saved/s   BUSY/s unsent/s UNKNOWN   other  write p50/p99   read p50/p99  failed"
          "  disk B/B  CPU µs per saved write")
    for step in map(json.loads, sys.stdin):
        micros, written_bytes = read_thread_micros(pids), read_written_bytes(pids)
        saved_count = max(1, step["saved"])
        micros_by_group: collections.Counter[str] = collections.Counter()
        for key, value in micros.items():
            micros_by_group[key[0]] += (value - previous_micros.get(key, 0)) / saved_count
        groups = ", ".join(
            f"{name} {value:.1f}" for name, value in micros_by_group.most_common(THREAD_GROUP_COUNT))
        amplification = (written_bytes - previous_bytes) / (saved_count * ROW_BYTES * len(pids))
        print(f"{step['offered_per_s']:9}",
              *(f"{step[name] // step_seconds:8}" for name in ("saved", "busy", "unsent")),
              f"{step['unknown']:7} {step['other']:7}",
              f"{step['write_p50_ms']:7.0f} {step['write_p99_ms']:6.0f}",
              f"{step['read_p50_ms']:7.1f} {step['read_p99_ms']:6.1f} {step['failed_reads']:7}",
              f"{amplification:9.1f}  {micros_by_group.total():.1f} ({groups})", flush=True)
        previous_micros, previous_bytes = micros, written_bytes


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Runs a command, and then prints the cores that Currant's threads used in each interval.

Usage: thread-cpu.py INTERVAL_SECONDS COMMAND...
"""
import collections
import pathlib
import re
import subprocess
import sys
import time

ROLES = {"NodeMain": "node", "Main\0server": "node", "EmulatorMain": "emulator", "Main\0bench": "bench"}
ROW_COUNT = 14


def read_thread_seconds():
    """Returns the CPU seconds of each thread, by its group's name and its id."""
    seconds = {}
    for process in pathlib.Path("/proc").glob("[0-9]*"):
        try:
            command_line = (process / "cmdline").read_text(errors="replace")
            for role in (role for marker, role in ROLES.items() if marker in command_line):
                for thread in (process / "task").iterdir():
                    name = re.sub(r"[-#\d\s]+$", "", (thread / "comm").read_text())
                    run_nanos = int((thread / "schedstat").read_text().split()[0])
                    seconds[f"{role} {name}", thread.name] = run_nanos / 1e9
        except (FileNotFoundError, ProcessLookupError):
            continue
    return seconds


def sample_until_exit(process, interval_seconds):
    """Returns the cores by thread group, for each whole interval."""
    intervals = []
    previous_seconds = read_thread_seconds()
    previous_time = time.monotonic()
    while True:
        try:
            process.wait(interval_seconds)
            return intervals
        except subprocess.TimeoutExpired:
            seconds = read_thread_seconds()
        elapsed_seconds = time.monotonic() - previous_time
        cores = collections.Counter()
        for key, value in seconds.items():
            cores[key[0]] += (value - previous_seconds.get(key, 0)) / elapsed_seconds
        cores["all"] = sum(cores.values())
        intervals.append(cores)
        previous_seconds.update(seconds)
        previous_time += elapsed_seconds


def main():
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    process = subprocess.Popen(sys.argv[2:])
    intervals = sample_until_exit(process, float(sys.argv[1]))
    for name, _ in sum(intervals, collections.Counter()).most_common(ROW_COUNT):
        print(f"{name:24}", *(f"{cores[name]:4.1f}" for cores in intervals))
    sys.exit(process.returncode)


if __name__ == "__main__":
    main()

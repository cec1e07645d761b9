"""The record of a run. All times are CLOCK_MONOTONIC nanoseconds of one machine.

A key's prefix selects its checks:
  reg:                    writes and deletes whose versions are known
  lin: hash: once: lock:  registers with unique values; a swap returns the value that it replaced
  count: fields:          increments by 1; `fields:KEY/FIELD` has a single writer
  sequence:               writes with SEQUENCE, whose value is the sequence number
  ttl:                    one write with a TTL, and at most one change of the TTL

A read's argument is its mode: plain (Redis's commands), tokenless (CONFIDENCE 1 without a token), quorum,
fallback (confidence 0.999 with FALLBACK), or the requested confidence.
"""
import bisect
import collections
import itertools
import math
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterable

NIL = "nil"
INDETERMINATE_OUTCOMES = ("UNKNOWN", "LOST")
WRITE_OPERATIONS = ("write", "delete", "swap", "increment", "sequence", "write_ttl", "expire")


@dataclass(slots=True, eq=False)
class Record:
    start: int
    end: int
    client: str  # kind/region/user[/node]
    session: str
    operation: str
    key: str
    argument: str
    outcome: str
    value: str
    version: int
    confidence: float
    path: str
    min_version: int

    @property
    def is_success(self) -> bool:
        return self.outcome == "OK"

    @property
    def may_have_applied(self) -> bool:
        return self.is_success or self.outcome in INDETERMINATE_OUTCOMES

    @property
    def is_linearizable_read(self) -> bool:
        return self.operation == "read" and self.argument in ("plain", "tokenless")

    @property
    def must_be_current(self) -> bool:
        return self.argument in ("plain", "tokenless", "quorum", "1") or (
            self.argument != "0" and self.path in ("watermark", "lease", "quorum"))


class PrefixMaximum:
    """The maximum of the values whose time is before a given time."""

    def __init__(self, timed_values: Iterable[tuple[float, float]]) -> None:
        pairs = sorted(timed_values)
        self.times = [time for time, _ in pairs]
        self.maxima = list(itertools.accumulate((value for _, value in pairs), max, initial=-math.inf))

    def get_maximum(self, time: float) -> float:
        return self.maxima[bisect.bisect_left(self.times, time)]


class Report:
    def __init__(self) -> None:
        self.check_counts: collections.Counter[str] = collections.Counter()
        self.violations: dict[str, list[Any]] = collections.defaultdict(list)
        self.stale_reads: set[Record] = set()

    def require(self, check_name: str, holds: bool, *evidence: Any) -> None:
        self.check_counts[check_name] += 1
        if not holds:
            self.violations[check_name].append(evidence)

    def record_currency(self, read: Record, is_current: bool, *evidence: Any) -> None:
        if not is_current:
            self.stale_reads.add(read)
        if read.must_be_current:
            self.require("final_state" if read.client.startswith("audit") else "never_stale", is_current, read, *evidence)


def parse_record(line: str) -> Record:
    start, end, *words, version, confidence, path, min_version = line.rstrip("\n").split("\t")
    return Record(int(start), int(end), *map(sys.intern, words), int(version), float(confidence), sys.intern(path),
                  int(min_version))


def load_records(run_directory: Path) -> list[Record]:
    """Keeps the order of each file, which is the order of the requests of each unshared session."""
    return [parse_record(line) for path in sorted(run_directory.glob("*.tsv")) for line in path.open()]

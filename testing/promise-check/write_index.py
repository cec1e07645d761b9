"""What the history proves about the order of each key's writes."""

import bisect
import math
from collections import defaultdict
from typing import NamedTuple

from records import OK, PRESENT_VALUE_ID, History, Read, Write

REFUSED_OUTCOMES = ("UNAVAILABLE", "BUSY", "NOT_SENT", "ERR", "NOAUTH", "NOPERM", "MOVED")


class UpperBound(NamedTuple):
    """The highest version and latest acknowledgement that a read's source write can have."""

    version: float
    ack_ns: float

    def merge_bound(self, other: "UpperBound") -> "UpperBound":
        return UpperBound(max(self.version, other.version), max(self.ack_ns, other.ack_ns))


class LowerBound(NamedTuple):
    """The highest version and latest send time among the writes that a read has to reflect."""

    version: int = 0
    send_ns: int = 0

    def merge_bound(self, other: "LowerBound") -> "LowerBound":
        return LowerBound(max(self.version, other.version), max(self.send_ns, other.send_ns))

    def is_above(self, bound: UpperBound) -> bool:
        """A write sent after another's acknowledgement is newer, even without known versions."""
        return bound.version < self.version or bound.ack_ns < self.send_ns


NEVER_WRITTEN = UpperBound(0, 0)


class WriteIndex:
    """Indexes the writes. SET and MSET get their versions from reads that returned their values."""

    def __init__(self, history: History) -> None:
        read_versions = {r.value_id: r.version for r in history.reads if r.value_id and r.version}
        self.writes = [
            write._replace(version=read_versions.get(write.value_id))
            if write.version is None and write.value_id
            else write
            for write in history.writes
        ]
        self.by_value_id = {write.value_id: write for write in self.writes if write.value_id}
        self.by_key: dict[str, list[Write]] = defaultdict(list)
        for write in sorted(self.writes, key=lambda write: write.request.send_ns):
            self.by_key[write.key].append(write)
        self.by_version = {(w.key, w.version): w for w in self.writes if w.version is not None}
        self._acknowledged: dict[str, tuple[list[int], list[LowerBound]]] = {}
        self._candidates: dict[tuple[str, bool], tuple[list[int], list[UpperBound]]] = {}
        for key, writes in self.by_key.items():
            self._index_key(key, writes)

    def get_acknowledged_bound(self, key: str, time_ns: int) -> LowerBound:
        """Covers the writes of `key` that were acknowledged before `time_ns`."""
        times, bounds = self._acknowledged.get(key, ([], [LowerBound()]))
        return bounds[bisect.bisect_left(times, time_ns)]

    def find_source(self, read: Read) -> Write | None:
        if read.value_id is not None:
            return self.by_value_id.get(read.value_id)
        return None if read.version is None else self.by_version.get((read.key, read.version))

    def get_source_bound(self, read: Read) -> UpperBound:
        """If `read` does not identify its write, assumes the newest write that fits the answer."""
        source = self.find_source(read)
        if source is not None:
            bound = get_upper_bound(source)
        else:
            index = (read.key, read.value_id == PRESENT_VALUE_ID)
            times, bounds = self._candidates.get(index, ([], [NEVER_WRITTEN]))
            bound = bounds[bisect.bisect_right(times, read.request.receive_ns)]
        if read.version is None:
            return bound
        return UpperBound(read.version, bound.ack_ns) if read.version else NEVER_WRITTEN

    def get_session_bound(self, operation: Read | Write) -> LowerBound:
        """Returns what a session has to reflect after a read or an acknowledged write."""
        source = self.find_source(operation) if isinstance(operation, Read) else operation
        bound = LowerBound(operation.version or 0)
        return bound.merge_bound(get_lower_bound(source)) if source else bound

    def is_stale(self, read: Read) -> bool:
        bound = self.get_acknowledged_bound(read.key, read.request.send_ns)
        return bound.is_above(self.get_source_bound(read))

    def _index_key(self, key: str, writes: list[Write]) -> None:
        times, lower_bounds = self._acknowledged[key] = ([], [LowerBound()])
        for write in sorted(writes, key=lambda write: write.request.receive_ns):
            if write.request.outcome == OK:
                times.append(write.request.receive_ns)
                lower_bounds.append(lower_bounds[-1].merge_bound(get_lower_bound(write)))
        for write in writes:
            if write.request.outcome not in REFUSED_OUTCOMES:
                index = (key, write.value_id is not None)
                times, upper_bounds = self._candidates.setdefault(index, ([], [NEVER_WRITTEN]))
                times.append(write.request.send_ns)
                upper_bounds.append(upper_bounds[-1].merge_bound(get_upper_bound(write)))


def get_lower_bound(write: Write) -> LowerBound:
    """A backfill is not newer than the live writes before it, so only its version counts."""
    return LowerBound(write.version or 0, 0 if write.request.is_backfill else write.request.send_ns)


def get_upper_bound(write: Write) -> UpperBound:
    return UpperBound(
        math.inf if write.version is None else write.version,
        write.request.receive_ns if write.request.outcome == OK else math.inf,
    )

"""Checks of purged tombstones. Each yields its violations.

A lost row would read as nil with a high version, so the comparison of versions cannot find it.
"""

import bisect
import itertools
import math
from collections.abc import Iterator

from records import OK, History, Interval, is_purge_bound
from safety_checks import is_late_backfill
from write_index import REFUSED_OUTCOMES, WriteIndex, get_lower_bound, get_upper_bound

EXPIRED_CURSOR_MESSAGE = "ERR the cursor has expired"
# Hybrid clocks run ahead of real time, and cursors behind it, by holds and link delays.
CLOCK_TOLERANCE_NS = 1_000_000_000


def check_purged_keys(history: History, index: WriteIndex) -> Iterator[str]:
    """A key reads with a purge bound only if each saved value up to it was deleted up to it."""
    reads = sorted(filter(is_purge_bound, history.reads), key=lambda r: -r.request.receive_ns)
    for read in {(read.key, read.version): read for read in reads}.values():
        bound = read.version or 0
        writes = [
            write
            for write in index.by_key.get(read.key, [])
            if (write.version or 0) <= bound and write.request.outcome not in REFUSED_OUTCOMES
        ]
        deletes = [
            get_upper_bound(write)
            for write in reversed(writes)
            if write.value_id is None and write.request.send_ns < read.request.receive_ns
        ]
        for write in writes:
            if write.value_id and write.version is not None:
                if all(map(get_lower_bound(write).is_above, deletes)):
                    yield f"purge bound hides a value that was not deleted: {read} {write}"
                    break


def check_backfill_refusals(
    history: History, phases: list[Interval], retention_ns: int
) -> Iterator[str]:
    """Backfills are refused from the first purge on, which follows their pause by the retention.

    The cluster has one shard until its first purge, and later shards inherit that purge.
    """
    suspension_ns = min(
        (phase.start_ns for phase in phases if phase.name == "purge_after_backfills"),
        default=math.inf,
    )
    purge_ns = min(
        (read.request.receive_ns for read in filter(is_purge_bound, history.reads)),
        default=math.inf,
    )
    earliest_refusal_ns = max(purge_ns, suspension_ns + retention_ns - CLOCK_TOLERANCE_NS)
    for request in {*history.requests, *(write.request for write in history.writes)}:
        if is_late_backfill(request) and request.receive_ns < earliest_refusal_ns:
            yield f"backfill was refused before a purge was due and visible: {request}"
    for write in history.writes:
        request = write.request
        if request.is_backfill and request.outcome == OK and request.send_ns > purge_ns:
            yield f"backfill was saved after a purge: {write}"


def check_retention(history: History, index: WriteIndex, retention_ns: int) -> Iterator[str]:
    """No bound covers a write within its retention, and no younger cursor is rejected."""
    live_writes = sorted(
        (write.version, write.request.send_ns)
        for write in index.writes
        if write.version is not None and not write.request.is_backfill
    )
    latest_send_times = list(itertools.accumulate((ns for _, ns in live_writes), max))
    minimum_age_ns = retention_ns - CLOCK_TOLERANCE_NS
    for read in filter(is_purge_bound, history.reads):
        count = bisect.bisect_right(live_writes, (read.version, 0))
        if count and read.request.receive_ns - latest_send_times[count - 1] < minimum_age_ns:
            yield f"purge bound covers a write sent at {latest_send_times[count - 1]}: {read}"
    for request in history.rejected_cursors:
        is_old = request.receive_ns - request.cursor_ns >= minimum_age_ns
        if not (is_old and request.message.startswith(EXPIRED_CURSOR_MESSAGE)):
            yield f"cursor was rejected: {request}"

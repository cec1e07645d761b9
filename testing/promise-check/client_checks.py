"""Checks of the Java client, of backfills and of the changes feed. Each yields its violations."""

import statistics
from collections import defaultdict
from collections.abc import Iterable, Iterator

from records import FIRST_LIVE_VERSION, OK, History, Read, Write
from write_index import NEVER_WRITTEN, LowerBound, WriteIndex, get_lower_bound

# From docs/near-cache.md.
LEASE_NS = 16_000_000


def check_default_sessions(operations: Iterable[Read | Write], index: WriteIndex) -> Iterator[str]:
    """No call of a Java client is older than one that had returned before it began."""
    groups: dict[tuple[str, str], list[Read | Write]] = defaultdict(list)
    for operation in operations:
        request = operation.request
        if request.java_client and not request.session and request.outcome == OK:
            groups[request.java_client, operation.key].append(operation)
    for group in groups.values():
        unfinished = sorted(group, key=lambda operation: -operation.request.receive_ns)
        bound = LowerBound()
        for operation in sorted(group, key=lambda operation: operation.request.send_ns):
            while unfinished[-1].request.receive_ns < operation.request.send_ns:
                bound = bound.merge_bound(index.get_session_bound(unfinished.pop()))
            if isinstance(operation, Read):
                is_violation = bound.is_above(index.get_source_bound(operation))
            else:
                is_violation = operation.version is not None and operation.version <= bound.version
            if is_violation:
                yield f"out of order after {bound}: {operation}"


def check_leased_writes(history: History) -> Iterator[str]:
    """A paused or dead holder adds at most a lease to the median write of its key."""
    durations_ns: dict[str, list[int]] = defaultdict(list)
    for holder_state, duration_ns in history.leased_writes:
        durations_ns[holder_state].append(duration_ns)
    for holder_state, values in durations_ns.items():
        delay_ns = statistics.median(values) - statistics.median(durations_ns["running"])
        if delay_ns > LEASE_NS:
            yield f"a {holder_state} client delayed writes by {delay_ns / 1e6:.0f} ms"


def check_backfills(index: WriteIndex) -> Iterator[str]:
    """Exactly the backfills have low versions. The other checks show that the highest one wins."""
    for write in index.writes:
        if write.version and write.request.is_backfill != (write.version < FIRST_LIVE_VERSION):
            yield f"version is on the wrong side of {FIRST_LIVE_VERSION:x}: {write}"


def check_feed(history: History, index: WriteIndex) -> Iterator[str]:
    """A pass covers each write sent after the initial pass, and acknowledged before it."""
    first_ns = 0
    writes = [write for write in index.writes if write.request.outcome == OK]
    writes.sort(key=lambda write: -write.request.receive_ns)
    latest_changes: dict[str, Read] = {}
    for feed_pass in history.feed_passes:
        if feed_pass.is_initial:
            first_ns = feed_pass.end_ns
        latest_changes.update((change.key, change) for change in feed_pass.changes)
        while writes and writes[-1].request.receive_ns < feed_pass.start_ns:
            write = writes.pop()
            change = latest_changes.get(write.key)
            bound = index.get_source_bound(change) if change else NEVER_WRITTEN
            if write.request.send_ns > first_ns and get_lower_bound(write).is_above(bound):
                yield f"pass at {feed_pass.start_ns} omits {write}; latest change: {change}"

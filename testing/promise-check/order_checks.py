"""Checks of the real-time order among all clients: promise 1 across keys, and promise 6."""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterable, Iterator

from records import CLIENT_TIMEOUT_MESSAGE, OK, Read, Write
from write_index import LowerBound, WriteIndex

PLAIN_READ_COMMANDS = ("GET", "MGET", "EXISTS")


class CompletedBounds:
    """Merges the bounds of the operations that completed before a given time."""

    def __init__(self, bounds_by_time: Iterable[tuple[int, LowerBound]]) -> None:
        pairs = sorted(bounds_by_time)
        self._times_ns = [time_ns for time_ns, _ in pairs]
        bounds = (bound for _, bound in pairs)
        self._bounds = list(
            itertools.accumulate(bounds, LowerBound.merge_bound, initial=LowerBound())
        )

    def get_bound(self, time_ns: int) -> LowerBound:
        return self._bounds[bisect.bisect_left(self._times_ns, time_ns)]


def check_shard_write_order(index: WriteIndex, is_resharding: bool) -> Iterator[str]:
    """A write sent after a node replied OK or UNKNOWN to one of its shard has the higher version.

    With `is_resharding`, the history does not show a key's shard, so each key is checked alone.
    """
    shards_by_key = {
        write.key: write.request.shards[0]
        for write in index.writes
        if len(write.request.shards) == 1 and not is_resharding
    }
    groups: dict[int | str, list[Write]] = defaultdict(list)
    for write in index.writes:
        if write.version is not None and not write.request.is_backfill:
            groups[shards_by_key.get(write.key, write.key)].append(write)
    for writes in groups.values():
        completed = CompletedBounds(
            (write.request.receive_ns, LowerBound(write.version or 0))
            for write in writes
            if has_final_reply(write)
        )
        for write in writes:
            version = completed.get_bound(write.request.send_ns).version
            if write.request.outcome == OK and (write.version or 0) <= version:
                yield f"version is not above the completed version {version}: {write}"


def has_final_reply(write: Write) -> bool:
    """Excludes timeouts of the caller, which the history of a Java client records as UNKNOWN."""
    request = write.request
    if request.outcome == "UNKNOWN":
        return not request.java_client and request.message != CLIENT_TIMEOUT_MESSAGE
    return request.outcome == OK


def check_plain_reads(reads: Iterable[Read], index: WriteIndex) -> Iterator[str]:
    """Promise 6."""
    plain_reads = (read for read in reads if read.request.command in PLAIN_READ_COMMANDS)
    return check_linearizability(plain_reads, index)


def check_linearizability(reads: Iterable[Read], index: WriteIndex) -> Iterator[str]:
    """No read of `reads` is stale, and nothing that starts after one of them is older than it."""
    groups: dict[str, list[Read]] = defaultdict(list)
    for read in reads:
        groups[read.key].append(read)
    for key, group in groups.items():
        completed = CompletedBounds(
            (read.request.receive_ns, index.get_session_bound(read)) for read in group
        )
        for read in group:
            bound = completed.get_bound(read.request.send_ns)
            if index.is_stale(read):
                yield f"read is stale: {read}"
            elif bound.is_above(index.get_source_bound(read)):
                yield f"read is older than an earlier read of {bound}: {read}"
        for write in index.by_key.get(key, []):
            request = write.request
            if request.outcome == OK and write.version is not None and not request.is_backfill:
                version = completed.get_bound(request.send_ns).version
                if write.version <= version:
                    yield f"version is not above version {version} of an earlier read: {write}"

"""Checks of the five promises. Each yields one message per violation."""

import functools
import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence

from recorder import WRITE_COMMANDS
from records import (
    ANONYMOUS,
    FIRST_LIVE_VERSION,
    OK,
    PRESENT_VALUE_ID,
    READER,
    History,
    Interval,
    Read,
    Request,
    Write,
    find_overlapping,
    is_purge_bound,
)
from write_index import REFUSED_OUTCOMES, LowerBound, WriteIndex, get_lower_bound

WINDOW_READ_COUNT = 100_000
LATE_BACKFILL_MESSAGE = "ERR BACKFILL could revive deleted keys"
READ_OUTCOMES = (OK, "DEADLINE", "UNAVAILABLE", "BUSY", "LOST", "NOT_SENT")
WRITE_OUTCOMES = (OK, "UNKNOWN", "UNAVAILABLE", "BUSY", "LOST", "NOT_SENT")


def check_durability(history: History, index: WriteIndex, final_reads: list[Read]) -> Iterator[str]:
    """Promise 1: each replica ends with every acknowledged write and every version ever read."""
    highest_versions: dict[str, int] = defaultdict(int)
    for read in history.reads:
        highest_versions[read.key] = max(highest_versions[read.key], read.version or 0)
    for read in final_reads:
        if index.is_stale(read) or (read.version or 0) < highest_versions[read.key]:
            yield f"lost write; highest version read is {highest_versions[read.key]}: {read}"
    for key in index.by_key.keys() - {read.key for read in final_reads}:
        yield f"key {key} has no final read"


def check_write_order(index: WriteIndex) -> Iterator[str]:
    """A write sent after another's acknowledgement has the higher version; versions are unique."""
    for write in index.writes:
        if write.version is None:
            continue
        bound = index.get_acknowledged_bound(write.key, write.request.send_ns)
        must_lose = write.request.is_backfill and bound.version >= FIRST_LIVE_VERSION
        if write.version <= bound.version and not must_lose:
            yield f"version is not above acknowledged version {bound.version}: {write}"
        if index.by_version[write.key, write.version] is not write:
            yield f"version belongs to two writes: {write}"


def check_abandoned_writes(
    history: History, index: WriteIndex, final_reads: list[Read]
) -> Iterator[str]:
    """A write that got UNKNOWN never replaces a later acknowledged write of its session."""
    successors = find_successors(index)
    unversioned_deletes: dict[str, list[Write]] = defaultdict(list)
    for write in index.writes:
        if write.value_id is None and write.version is None:
            if write.request.outcome not in REFUSED_OUTCOMES:
                unversioned_deletes[write.key].append(write)
    final_requests = {read.request for read in final_reads}

    @functools.cache
    def is_deleted_at(key: str, bound: int) -> bool:
        """Whether the write with the highest known version up to `bound` is a delete."""
        writes = [w for w in index.by_key.get(key, []) if w.version and w.version <= bound]
        return bool(writes) and max(writes, key=lambda w: w.version or 0).value_id is None

    def is_replaced(successor: Write, read: Read) -> bool:
        if read.version is not None and successor.version is not None:
            return read.version > successor.version
        is_certain = read.path in ("quorum", "watermark") or read.request in final_requests
        return is_certain and successor.request.receive_ns < read.request.send_ns

    for read in history.reads:
        source = index.find_source(read)
        if source is not None:
            candidates = [source]
        elif is_purge_bound(read) and is_deleted_at(read.key, read.version):
            candidates = []
        else:
            candidates = unversioned_deletes[read.key] if read.version else []
        if candidates and all(
            any(is_replaced(successor, read) for successor in successors.get(write, []))
            for write in candidates
        ):
            yield f"abandoned write replaced its session's later write: {read} {candidates[0]}"


def find_successors(index: WriteIndex) -> dict[Write, list[Write]]:
    """Maps each UNKNOWN write to the acknowledged writes of its key that its session sent later."""
    groups: dict[tuple[str, str], list[Write]] = defaultdict(list)
    for write in index.writes:
        if write.request.session:
            groups[write.request.session, write.key].append(write)
    return {
        write: [w for w in group if w.request.outcome == OK and w.request.step > write.request.step]
        for group in groups.values()
        for write in group
        if write.request.outcome == "UNKNOWN"
    }


def check_values(history: History, index: WriteIndex) -> Iterator[str]:
    """Promise 2, and that a refused write never appears."""
    unreported_deletes: dict[str, dict[int, Read]] = defaultdict(dict)
    for read in sorted(history.reads, key=lambda read: read.request.receive_ns):
        source = index.find_source(read)
        if read.value_id == PRESENT_VALUE_ID:
            if index.get_source_bound(read).version == 0:
                yield f"key exists without an accepted write: {read}"
        elif source is None:
            if read.value_id is not None:
                yield f"value was never written: {read}"
            elif read.version and not is_purge_bound(read):
                unreported_deletes[read.key].setdefault(read.version, read)
        elif (source.key, source.value_id) != (read.key, read.value_id):
            yield f"value differs from the write's: {read} {source}"
        elif read.version not in (None, source.version):
            yield f"version differs from the write's: {read} {source}"
        elif source.request.outcome in REFUSED_OUTCOMES:
            yield f"refused write appeared: {read} {source}"
        elif source.request.send_ns > read.request.receive_ns:
            yield f"value was read before it was sent: {read} {source}"
    for key, reads in unreported_deletes.items():
        send_times = [
            write.request.send_ns
            for write in index.by_key.get(key, [])
            if write.value_id is None
            and write.version is None
            and write.request.outcome not in REFUSED_OUTCOMES
        ]
        for position, read in enumerate(reads.values()):
            if position >= len(send_times) or send_times[position] > read.request.receive_ns:
                yield f"tombstone without an accepted delete: {read}"


def count_worst_window(stale_flags: list[bool]) -> int:
    """Returns the highest stale count of any WINDOW_READ_COUNT consecutive reads."""
    positions = [position for position, is_stale in enumerate(stale_flags) if is_stale]
    worst_count = first = 0
    for last, position in enumerate(positions):
        while position - positions[first] >= WINDOW_READ_COUNT:
            first += 1
        worst_count = max(worst_count, last - first + 1)
    return worst_count


def group_stale_flags(reads: list[Read], index: WriteIndex) -> dict[tuple[float, str], list[bool]]:
    """Groups the dynamic reads, in send order, by requested confidence and by scope."""
    groups: dict[tuple[float, str], list[bool]] = defaultdict(list)
    for read in sorted(reads, key=lambda read: read.request.send_ns):
        if not read.request.is_quorum:
            scopes = ["all", f"region {read.request.client_region}"]
            if read.path != "quorum":
                scopes.append("single-replica")
            is_stale = index.is_stale(read)
            for scope in scopes:
                groups[read.request.requested_confidence, scope].append(is_stale)
    return groups


def check_windows(groups: dict[tuple[float, str], list[bool]]) -> Iterator[str]:
    """Promise 3. A group with fewer reads than a window has the budget of a whole window."""
    for (confidence, scope), stale_flags in groups.items():
        stale_count = count_worst_window(stale_flags)
        if stale_count > round((1 - confidence) * WINDOW_READ_COUNT):
            yield f"{stale_count} stale reads in one window at p={confidence}, scope {scope}"


def check_confidence(reads: list[Read], index: WriteIndex) -> Iterator[str]:
    """Promise 5, and that the paths `quorum`, `watermark` and `lease` are never stale."""
    for read in reads:
        if read.confidence is None:
            continue
        if read.confidence < read.request.requested_confidence:
            yield f"confidence is below the requested one: {read}"
        if read.request.is_quorum and read.path != "quorum":
            yield f"QUORUM read took another path: {read}"
        if read.request.requested_confidence == 1 and read.path in ("estimate", "lease"):
            yield f"CONFIDENCE 1 took the path {read.path}: {read}"
        if (read.path != "estimate" or read.confidence == 1) and index.is_stale(read):
            bound = index.get_acknowledged_bound(read.key, read.request.send_ns)
            yield f"answer stated as certain is older than {bound}: {read}"


def check_sessions(operations: Iterable[Read | Write], index: WriteIndex) -> Iterator[str]:
    """Promise 4, and that a session's commands on one key take effect in order."""
    groups: dict[tuple[str, str], list[Read | Write]] = defaultdict(list)
    for operation in operations:
        if operation.request.session:
            groups[operation.request.session, operation.key].append(operation)
    for group in groups.values():
        group.sort(key=lambda operation: operation.request.step)
        bound, overwritten_step = LowerBound(), -1
        purge_bound = LowerBound()
        for step, members in itertools.groupby(group, lambda operation: operation.request.step):
            concurrent = list(members)
            for operation in concurrent:
                # A nil without a version may repeat the purge bound, until a value follows that.
                is_plain_nil = operation.value_id is None and operation.version is None
                floor = bound if is_plain_nil else bound.merge_bound(purge_bound)
                if is_session_violation(operation, floor, overwritten_step, index):
                    yield f"out of order after {floor}, step {overwritten_step}: {operation}"
            if any(op.value_id is not None and op.request.outcome == OK for op in concurrent):
                bound = bound.merge_bound(purge_bound)
            for operation in concurrent:
                if isinstance(operation, Read) and is_purge_bound(operation):
                    purge_bound = purge_bound.merge_bound(index.get_session_bound(operation))
                elif isinstance(operation, Read):
                    bound = bound.merge_bound(index.get_session_bound(operation))
                elif operation.request.outcome == OK:
                    bound, overwritten_step = bound.merge_bound(get_lower_bound(operation)), step


def is_session_violation(
    operation: Read | Write, bound: LowerBound, last_write_step: int, index: WriteIndex
) -> bool:
    if isinstance(operation, Write):
        return operation.version is not None and operation.version <= bound.version
    source = index.find_source(operation)
    if source is not None and source.request.session == operation.request.session:
        is_overwritten = source.request.outcome == OK and source.request.step < last_write_step
        if is_overwritten or source.request.step > operation.request.step:
            return True
    return bound.is_above(index.get_source_bound(operation))


def check_scans(history: History, index: WriteIndex) -> Iterator[str]:
    """For keys that are set once and deleted at most once: a scan lists exactly the live ones."""
    times_by_prefix = {
        prefix: {
            key: (*find_first_times(writes, True), *find_first_times(writes, False))
            for key, writes in index.by_key.items()
            if key.startswith(prefix)
        }
        for prefix in {scan.prefix for scan in history.scans}
    }
    for start_ns, end_ns, prefix, keys in history.scans:
        for key in keys - times_by_prefix[prefix].keys():
            yield f"scan at {start_ns} lists absent key {key}"
        for key, times in times_by_prefix[prefix].items():
            set_send_ns, set_ack_ns, delete_send_ns, delete_ack_ns = times
            if key in keys:
                if set_send_ns >= end_ns or delete_ack_ns < start_ns:
                    yield f"scan at {start_ns} lists absent key {key}"
            elif set_ack_ns < start_ns and delete_send_ns >= end_ns:
                yield f"scan at {start_ns} omits key {key}"


def find_first_times(writes: list[Write], is_set: bool) -> tuple[float, float]:
    """Returns when the first accepted set or delete was sent, and the first one acknowledged."""
    requests = [write.request for write in writes if bool(write.value_id) == is_set]
    return (
        min((r.send_ns for r in requests if r.outcome not in REFUSED_OUTCOMES), default=math.inf),
        min((r.receive_ns for r in requests if r.outcome == OK), default=math.inf),
    )


def check_exports(history: History, index: WriteIndex) -> Iterator[str]:
    """An export or a restored backup has written values, and none older than its start."""
    for export in history.exports:
        request = Request("export", export.start_ns, export.end_ns)
        keys = export.value_ids.keys() | index.by_key.keys()
        reads = [Read(request, key, export.value_ids.get(key), None) for key in keys]
        yield from check_values(History(reads=reads), index)
        for read in filter(index.is_stale, reads):
            yield f"row is stale or missing: {read}"


def check_replies(
    history: History, redirections: Sequence[Interval] = (), is_purging: bool = False
) -> Iterator[str]:
    """Every reply has the documented shape, and an error code that fits its command."""
    for request in {*history.requests, *(write.request for write in history.writes)}:
        is_write = request.command in WRITE_COMMANDS
        outcomes = WRITE_OUTCOMES if is_write else READ_OUTCOMES
        is_stopping = request.node_id in find_overlapping(redirections, request)
        if is_stopping and not is_write and not request.is_tagged:
            outcomes = (*outcomes, "MOVED")
        if is_purging and is_late_backfill(request):
            continue
        if find_denial(request) is None and request.outcome not in outcomes:
            yield f"unexpected reply: {request}"


def is_late_backfill(request: Request) -> bool:
    return request.is_backfill and request.message.startswith(LATE_BACKFILL_MESSAGE)


def find_denial(request: Request) -> str | None:
    """Returns the error code that the request's role calls for."""
    if request.role == READER and request.command in WRITE_COMMANDS:
        return "NOPERM"
    return "NOAUTH" if request.role == ANONYMOUS else None


def check_permissions(history: History, index: WriteIndex) -> Iterator[str]:
    """A request above its role is denied, and has no effect even if its reply was lost."""
    for request in history.requests:
        denial = find_denial(request)
        if denial is not None and request.outcome not in (denial, "LOST", "NOT_SENT"):
            yield f"expected {denial}: {request}"
    for read in history.reads:
        source = index.find_source(read)
        if source is not None and find_denial(source.request) is not None:
            yield f"unauthorized write appeared: {read} {source}"

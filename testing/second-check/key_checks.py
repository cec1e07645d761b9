"""Checks of one key's writes and successful reads. history.py describes the kinds of keys."""
import bisect
import collections
import math

from history import NIL, PrefixMaximum, Record, Report

# clock_error_ms, and the rounding of deadlines to milliseconds.
EXPIRY_TOLERANCE_NANOS = 3_000_000
# docs/atomic-updates.md: an extension this close to the deadline may find the key missing.
FINAL_DEADLINE_NANOS = 1_300_000_000


def check_sessions(observations: list[tuple[Record, float, float]], report: Report) -> None:
    """Each observation has the lowest and the highest position that its record can have in the key's order."""
    by_session = collections.defaultdict(list)
    for observation in observations:
        by_session[observation[0].session].append(observation)
    by_session.pop("-", None)
    for session, entries in by_session.items():
        if session.startswith("shared"):
            floors = PrefixMaximum((record.end, lowest) for record, lowest, _ in entries)
            for record, _, highest in entries:
                report.require("session_order", highest >= floors.get_maximum(record.start), record)
        else:
            floor, floor_record = -math.inf, None
            for record, lowest, highest in entries:
                report.require("session_order", highest >= floor, record, floor_record)
                if lowest > floor:
                    floor, floor_record = lowest, record


def check_versioned_key(records: list[Record], report: Report) -> None:
    writes = {record.argument: record for record in records if record.operation == "write"}
    acknowledged = [record for record in records if record.operation != "read" and record.is_success]
    deletes = PrefixMaximum((record.start, record.version if record.is_success else math.inf)
                            for record in records if record.operation == "delete" and record.may_have_applied)
    versions = {value: write.version for value, write in writes.items() if write.is_success}
    for read in records:
        if read.operation == "read" and read.value != NIL:
            if check_source(read, writes.get(read.value), report) and read.version >= 0:
                report.require("value_has_one_version", versions.setdefault(read.value, read.version) == read.version, read)

    floors = PrefixMaximum((write.end, write.version) for write in acknowledged)
    observations = []
    for record in records:
        if record.operation != "read":
            version = record.version if record.is_success else versions.get(record.argument)
            if version is not None:
                report.require("write_order", version > floors.get_maximum(record.start), record)
                observations.append((record, version, version))
            continue
        if record.value != NIL:
            lowest, highest = versions.get(record.value, -1), versions.get(record.value, math.inf)
        else:
            # A purge raises the version of a missing key, so only a delete explains a missing value.
            highest = max(0, deletes.get_maximum(record.end))
            lowest = record.version if record.version & 7 != 7 else 0
            if record.version >= 0 and record.version & 7 != 7:
                highest = min(highest, record.version)
                lowest = highest
        floor = floors.get_maximum(record.start)
        report.record_currency(record, highest >= floor, floor)
        if record.min_version >= 0:
            report.require("imported_token", highest >= record.min_version, record)
        observations.append((record, lowest, highest))
    # A session need not see its unacknowledged write, but its later writes must win over it.
    check_sessions([entry for entry in observations if entry[0].is_success], report)
    check_sessions([entry for entry in observations if entry[0].operation != "read"], report)

    read_floors = PrefixMaximum((record.end, lowest) for record, lowest, _ in observations if record.is_linearizable_read)
    for record, _, highest in observations:
        if record.is_linearizable_read or record.operation != "read":
            report.require("linearizable_versions", highest >= read_floors.get_maximum(record.start), record)

    unknown_floors = PrefixMaximum((write.end, versions[value]) for value, write in writes.items()
                                   if write.outcome == "UNKNOWN" and value in versions)
    for write in acknowledged:
        report.require("unknown_write_order", write.version > unknown_floors.get_maximum(write.start), write)


def check_source(read: Record, write: Record | None, report: Report) -> bool:
    is_written = write is not None and write.start <= read.end
    report.require("value_was_written", is_written, read)
    if is_written:
        report.require("refused_write_is_invisible", write.may_have_applied, read, write)
    return is_written


def check_zones(clusters: dict[str, list[float]], key: str, check_name: str, report: Report) -> None:
    """Gibbons and Korach's test. A cluster has the earliest end and the latest start of one value's operations."""
    forward_zones = sorted((end, start, value) for value, (end, start) in clusters.items() if end < start)
    zone_ends = PrefixMaximum((low, high) for low, high, _ in forward_zones)
    for previous, zone in zip(forward_zones, forward_zones[1:]):
        report.require(check_name, previous[1] <= zone[0], key, previous, zone)
    for value, (end, start) in clusters.items():
        if end >= start:
            report.require(check_name, zone_ends.get_maximum(start) <= end, key, value, start, end)


def check_register(records: list[Record], report: Report) -> None:
    key = records[0].key
    writes = {record.argument: record for record in records if record.operation != "read"}
    ends = {value: write.end if write.is_success else math.inf for value, write in writes.items()} | {NIL: -math.inf}
    starts = {value: write.start for value, write in writes.items()} | {NIL: -math.inf}
    clusters = {value: [ends[value], starts[value]] for value in ends if ends[value] < math.inf}
    latest_starts = PrefixMaximum((write.end, write.start) for write in writes.values() if write.is_success)
    predecessors, successors = {}, {}
    for record in records:
        if record.operation == "write" or not record.is_success:
            continue
        value = record.value
        if key.startswith("hash:") and value != NIL:
            value, _, second_field = value.partition(",")
            report.require("hash_update_is_atomic", value == second_field, record)
        if value != NIL and not check_source(record, writes.get(value), report):
            continue
        if record.operation == "swap":
            report.require("value_is_replaced_once", value not in successors, record, writes.get(successors.get(value)))
            predecessors[record.argument], successors[value] = value, record.argument
        else:
            latest_start = latest_starts.get_maximum(record.start)
            report.record_currency(record, ends[value] >= latest_start, writes.get(value), latest_start)
        if record.operation == "swap" or record.is_linearizable_read:
            cluster = clusters.setdefault(value, [math.inf, starts[value]])
            cluster[:] = min(cluster[0], record.end), max(cluster[1], record.start)
    check_zones(clusters, key, "linearizable_register", report)

    # No other write comes between a swap and the value that it replaced, so a chain of swaps is one cluster.
    chains = {}
    for root in clusters.keys() - predecessors.keys():
        value, chain = root, [math.inf, -math.inf]
        while value is not None:
            chain = [min(chain[0], clusters[value][0]), max(chain[1], clusters[value][1])]
            value = successors.get(value)
        chains[root] = chain
    check_zones(chains, key, "swap_is_atomic", report)

    if key.startswith("lock:"):
        winners = [write for write in writes.values() if write.may_have_applied]
        for write in writes.values():
            if write.outcome == "REJECTED":
                report.require("rejection_has_a_cause", any(winner.start <= write.end for winner in winners), write)
    session_reads = [(record, record.version, record.version) for record in records if record.version > 0 and record.value != NIL]
    check_sessions(session_reads, report)


def check_ascending_values(records: list[Record], positions: dict[Record, int], report: Report) -> None:
    """`positions` has the number that each successful read returned or each successful update stored."""
    update_floors = PrefixMaximum((record.end, position) for record, position in positions.items() if record.operation != "read")
    floors = PrefixMaximum((record.end, position) for record, position in positions.items()
                           if record.operation != "read" or record.is_linearizable_read)
    for record, position in positions.items():
        if record.operation != "read":
            report.require("linearizable_update", position > floors.get_maximum(record.start), record)
            continue
        report.record_currency(record, position >= update_floors.get_maximum(record.start))
        if record.is_linearizable_read:
            report.require("linearizable_update", position >= floors.get_maximum(record.start), record)
    check_sessions([(record, positions[record], positions[record]) for record in records if record in positions], report)


def check_counter(records: list[Record], report: Report) -> None:
    positions = {record: 0 if record.value == NIL else int(record.value) for record in records if record.is_success}
    updates = [record for record in records if record.operation == "increment"]
    attempt_starts = sorted(update.start for update in updates if update.may_have_applied)
    results = set()
    for update in updates:
        if update.is_success:
            report.require("increment_result_is_unique", positions[update] not in results, update)
            report.require("counter_bound", positions[update] <= int(update.argument), update)
            results.add(positions[update])
        elif update.outcome == "CONFLICT":
            report.require("rejection_has_a_cause", bisect.bisect(attempt_starts, update.end) >= int(update.argument), update)
    for record, position in positions.items():
        report.require("increment_applies_at_most_once", position <= bisect.bisect(attempt_starts, record.end), record)
    check_ascending_values(records, positions, report)


def check_sequence_key(records: list[Record], report: Report) -> None:
    writes = {record.argument: record for record in records if record.operation != "read"}
    attempts = PrefixMaximum((write.start, int(value)) for value, write in writes.items() if write.may_have_applied)
    positions = {}
    for record in records:
        if record.outcome == "CONFLICT":
            report.require("rejection_has_a_cause", attempts.get_maximum(record.end) >= int(record.argument), record)
        elif record.is_success and record.operation != "read":
            positions[record] = int(record.argument)
        elif record.is_success and (record.value == NIL or check_source(record, writes.get(record.value), report)):
            positions[record] = 0 if record.value == NIL else int(record.value)
    check_ascending_values(records, positions, report)


def compute_deadline_range(record: Record) -> tuple[float, float]:
    ttl_nanos = int(record.argument) * 1_000_000 or math.inf
    return record.start + ttl_nanos, record.end + ttl_nanos if record.is_success else math.inf


def check_expiring_key(records: list[Record], report: Report) -> None:
    write = next(record for record in records if record.operation == "write_ttl")
    change = next((record for record in records if record.operation == "expire"), None)
    earliest, latest = compute_deadline_range(write)
    if change and change.outcome == "REJECTED":
        report.require("extension_finds_live_key", change.end > earliest - FINAL_DEADLINE_NANOS, write, change)
    elif change and change.is_success:
        report.require("expired_key_stays_missing", change.start <= latest + EXPIRY_TOLERANCE_NANOS, write, change)
        earliest, latest = compute_deadline_range(change)
    elif change and change.may_have_applied:
        earliest, latest = min(earliest, compute_deadline_range(change)[0]), math.inf
    reads = [record for record in records if record.operation == "read"]
    first_missing_end = min((read.end for read in reads if read.value == NIL and read.is_linearizable_read
                             and write.is_success and read.start > write.end), default=math.inf)
    for read in reads:
        if read.value != NIL:
            check_source(read, write if read.value == write.key.removeprefix("ttl:") else None, report)
            if read.must_be_current or not change:
                # A shortened deadline binds only the reads that start after its acknowledgement.
                limit = max(latest + EXPIRY_TOLERANCE_NANOS, change.end if change else 0)
                report.require("key_expires_in_time", read.start <= limit, read, write, change)
            if read.is_linearizable_read:
                report.require("expired_key_stays_missing", read.start <= first_missing_end, read, write, change)
        elif write.is_success and read.start > write.end and read.must_be_current:
            report.require("key_lives_until_deadline", read.end >= earliest - EXPIRY_TOLERANCE_NANOS, read, write, change)


CHECKS_BY_PREFIX = {"reg": check_versioned_key, "lin": check_register, "hash": check_register, "once": check_register,
                    "lock": check_register, "count": check_counter, "fields": check_counter,
                    "sequence": check_sequence_key, "ttl": check_expiring_key}

"""Applies all checks to a recording, and formats the verdicts.

- Recovery: Every node serves within 60 s, and the replicas end with equal digests. No node logs
  a runtime exception.
- Durability: Every replica ends with every acknowledged write and every version that was read, or a
  newer one.
- Write order: Versions are unique, and above those of all writes of the shard that a node had
  answered with `OK` or `UNKNOWN`.
- Abandoned writes: A write that got `UNKNOWN` never replaces an acknowledged one that its session
  sent later.
- Values: Each value and tombstone belongs to an earlier write of its key that was not refused, byte
  for byte.
- Staleness: Every sliding window of 100,000 reads, per p: overall, per region, and on
  single-replica answers.
- Sessions: No read or write goes backwards in a token session, on a connection or in a Java client.
  Pipelines and overlapping Java writes keep their order per key.
- Confidence: Never below the requested one. `watermark`, `quorum`, `lease` and confidence 1 are
  never stale.
- Plain reads: `GET`, `MGET` and `EXISTS` are never stale, and no read of that kind or write that
  starts after one of them is older than it.
- Updates: Increments, and `GETSET` beside `SET` and `GET`, are linearizable. None applies twice, or
  after a definite error. Their availability is printed, and has no limit.
- Expiry: A key exists until its deadline and no longer, within 25 ms, and never returns.
- Deadlines: A running node answers a tagged request within 2 s of its deadline.
- Scans, replies: A scan lists exactly the live keys. Replies have the documented shapes and error
  codes.
- Exports: An export, a restored backup or a copy that follows the feed has each key once, with a
  written value that is no older than its start.
- Backfills, changes: A backfill loses to every live write. A caught-up pass of the feed covers
  every write acknowledged before it.
- Purging: A key reads with a purge bound only if no saved value up to that bound outlived its
  deletes. Neither a tombstone nor a cursor expires within the retention.
- Leased keys: A paused or dead holder adds at most 16 ms to the median write.
- Permissions: A request above its role gets `NOAUTH` or `NOPERM`, and has no effect.
- Availability: In each phase, 99% each of the reads, the writes and the bulk writes succeed while
  their node runs and reaches W serving replicas. Java calls count apart, and their reads need no
  particular node. A move without a fault fails no request, and a rolling upgrade no Java read.
- Coverage: A window is filled, each phase has all three kinds of request, each negative control
  finds violations, `bulk` produces sorted files, and the near caches hit.

Writes that a node refuses in the first 100 ms after a long pause are documented, and are counted
and printed apart. Availability also leaves out requests with `LOCAL` or a deadline below the
default. A request counts in the phase in which it was sent, with one exception: a forwarded write
that gets `UNKNOWN` counts in the phase that stopped its coordinator before its deadline. The report
gives the lowest availability with and without that exception.
"""

import dataclasses
import multiprocessing
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor

import availability
import client_checks
import order_checks
import purge_checks
import safety_checks
import update_checks
from bursts import FOLLOWER_DEADLINE_MS
from records import DEFAULT_CONFIDENCE, OK, Read, Write, is_purge_bound
from scenario import Recording, Scenario
from workload import CONTROL_SESSION_PREFIX
from write_index import WriteIndex

PRINTED_VIOLATION_COUNT = 3
MINIMUM_SORTED_FILE_COUNT = 20
MINIMUM_HIT_COUNT = 10_000
MINIMUM_FEED_PASS_COUNT = 50
MINIMUM_PURGED_KEY_COUNT = 1000
WORKER_COUNT = 4

worker_checks: dict[str, Iterator[str]] = {}


def build_report(recording: Recording, scenario: Scenario) -> tuple[list[str], bool]:
    """Returns the report's lines, and whether all checks passed."""
    history, timeline, ack_hold = recording.history, recording.timeline, scenario.ack_hold
    index = WriteIndex(history)
    follower_reads = [read for read in history.reads if is_follower(read)]
    groups = safety_checks.group_stale_flags(history.reads, index)
    outcomes = availability.count_outcomes(history.requests, timeline)
    operations: list[Read | Write] = [*history.reads, *index.writes]
    session_operations = [operation for operation in operations if not is_control(operation)]
    control_counts = count_control_violations(recording, index, operations, ack_hold)
    retention_ns = scenario.get_retention_s() * 10**9
    checks = {
        "recovery and convergence": iter(recording.cluster_errors),
        "exceptions in node logs": iter(recording.logged_exceptions),
        "1 durability": safety_checks.check_durability(history, index, recording.final_reads),
        "1 write order": safety_checks.check_write_order(index),
        "1 order in a shard": order_checks.check_shard_write_order(index, scenario.is_resharding()),
        "1 abandoned writes": safety_checks.check_abandoned_writes(
            history, index, recording.final_reads
        ),
        "2 values, refused writes": safety_checks.check_values(history, index),
        "3 staleness windows": safety_checks.check_windows(groups),
        "4 sessions": safety_checks.check_sessions(session_operations, index),
        "4 default sessions": client_checks.check_default_sessions(operations, index),
        "5 confidence": safety_checks.check_confidence(history.reads, index),
        "5 deadlines": availability.check_deadlines(history.requests, timeline),
        "6 plain reads": order_checks.check_plain_reads(history.reads, index),
        "7 counters": update_checks.check_counters(history.key_operations),
        "7 registers": update_checks.check_registers(history.key_operations),
        "expiry": update_checks.check_expiry(history.key_operations),
        "reply codes of updates": update_checks.check_replies(
            history.key_operations, timeline.redirections
        ),
        "scans": safety_checks.check_scans(history, index),
        "exports and backups": safety_checks.check_exports(history, index),
        "backfills": client_checks.check_backfills(index),
        "refused backfills": purge_checks.check_backfill_refusals(
            history, timeline.phases, retention_ns
        ),
        "changes feed": client_checks.check_feed(history, index),
        "purged keys": purge_checks.check_purged_keys(history, index),
        "retention and cursors": purge_checks.check_retention(history, index, retention_ns),
        "writes of leased keys": client_checks.check_leased_writes(history),
        "reply shapes and codes": safety_checks.check_replies(
            history, timeline.redirections, scenario.is_purging
        ),
        "permissions": safety_checks.check_permissions(history, index),
        "availability": availability.check_availability(outcomes),
        "moves without a fault": availability.check_undisturbed_moves(outcomes),
        "reads in a rolling upgrade": availability.check_rolling_upgrade(outcomes),
        "coverage": check_coverage(recording, groups, outcomes, control_counts),
        "coverage of the scenario": check_scenario_coverage(recording, scenario),
    }
    if scenario.has_update_load():
        checks["coverage of updates"] = update_checks.check_coverage(history.key_operations)
    lines = [
        *describe_traffic(recording, groups, outcomes),
        f"cold bursts: {sum(map(index.is_stale, follower_reads))} of {len(follower_reads)} stale",
        f"negative controls: {control_counts}",
    ]
    has_passed = True
    # A forked process inherits the generators and the history, which are too large to pickle.
    context = multiprocessing.get_context("fork")
    with ProcessPoolExecutor(WORKER_COUNT, context, worker_checks.update, (checks,)) as executor:
        for name, (count, violations) in zip(checks, executor.map(run_check, checks)):
            has_passed &= not count
            lines.append(f"FAIL {name}: {count}" if count else f"pass {name}")
            lines += [f"    {violation}" for violation in violations]
    return lines, has_passed


def run_check(name: str) -> tuple[int, list[str]]:
    """Returns the number of violations, and the first ones."""
    violations = list(worker_checks[name])
    return len(violations), violations[:PRINTED_VIOLATION_COUNT]


def is_follower(read: Read) -> bool:
    return read.request.deadline_ms == FOLLOWER_DEADLINE_MS


def is_control(operation: Read | Write) -> bool:
    return operation.request.session.startswith(CONTROL_SESSION_PREFIX)


def count_control_violations(
    recording: Recording, index: WriteIndex, operations: list[Read | Write], ack_hold: str
) -> dict[str, int]:
    """Applies checks to recorded traffic that has no such promise. Each has to find violations."""
    history = recording.history
    timeline = dataclasses.replace(recording.timeline, unresponsive=[], not_serving=[], cuts=[])
    controls = {
        "availability without exemptions": availability.check_availability(
            availability.count_outcomes(history.requests, timeline)
        ),
        "deadlines of paused nodes": availability.check_deadlines(history.requests, timeline),
    }
    if ack_hold == "off":
        groups = safety_checks.group_stale_flags(
            [read for read in history.reads if read.request.requested_confidence == 0], index
        )
        controls["CONFIDENCE 0 judged at 0.999"] = safety_checks.check_windows(
            {(DEFAULT_CONFIDENCE, scope): flags for (_, scope), flags in groups.items()}
        )
        controls["CONFIDENCE 0 judged as linearizable"] = order_checks.check_linearizability(
            (read for read in history.reads if read.request.requested_confidence == 0), index
        )
        controls["sessions without tokens"] = safety_checks.check_sessions(
            filter(is_control, operations), index
        )
    return {name: len(list(violations)) for name, violations in controls.items()}


def check_coverage(
    recording: Recording,
    groups: dict[tuple[float, str], list[bool]],
    outcomes: dict[str, Counter[str]],
    control_counts: dict[str, int],
) -> Iterator[str]:
    for phase in recording.timeline.phases:
        for kind in availability.REQUEST_KINDS:
            if not outcomes[f"{phase.name} {kind}"]:
                yield f"phase {phase.name} has no {kind} that had to succeed"
    read_count = len(groups.get((DEFAULT_CONFIDENCE, "all"), []))
    if read_count < safety_checks.WINDOW_READ_COUNT:
        yield f"{read_count} reads at p={DEFAULT_CONFIDENCE} do not fill a window"
    if not recording.history.scans:
        yield "no scan completed"
    for name, violation_count in control_counts.items():
        if violation_count == 0:
            yield f"negative control found no violation: {name}"


def check_scenario_coverage(recording: Recording, scenario: Scenario) -> Iterator[str]:
    if scenario.has_bulk_load and recording.sorted_file_count < MINIMUM_SORTED_FILE_COUNT:
        yield f"the bulk load produced only {recording.sorted_file_count} sorted files"
    hit_count = sum(read.path == "lease" for read in recording.history.reads)
    if scenario.has_java_load and scenario.ack_hold == "always" and hit_count < MINIMUM_HIT_COUNT:
        yield f"only {hit_count} hits of a near cache were recorded"
    pass_count = len(recording.history.feed_passes)
    if scenario.has_migration_load and pass_count < MINIMUM_FEED_PASS_COUNT:
        yield f"the changes feed caught up only {pass_count} times"
    if scenario.has_migration_load and not recording.history.exports:
        yield "no copy that follows the feed was completed"
    purged_count = len({read.key for read in recording.history.reads if is_purge_bound(read)})
    if scenario.is_purging and purged_count < MINIMUM_PURGED_KEY_COUNT:
        yield f"only {purged_count} keys were read with a purge bound"
    codes = {request.outcome for request in recording.history.requests}
    if scenario.is_secure and not {"NOAUTH", "NOPERM"} <= codes:
        yield "no request got NOAUTH, or none got NOPERM"


def describe_traffic(
    recording: Recording,
    groups: dict[tuple[float, str], list[bool]],
    outcomes: dict[str, Counter[str]],
) -> Iterator[str]:
    history = recording.history
    paths = Counter(read.path or "unreported" for read in history.reads)
    yield f"{len(history.reads)} reads: {dict(paths)}; {len(history.scans)} scans"
    if history.exports:
        row_count = sum(len(export.value_ids) for export in history.exports)
        yield f"{len(history.exports)} exports and copies, with {row_count} rows"
    if bounds := [read.version for read in history.reads if is_purge_bound(read)]:
        yield f"{len(bounds)} reads returned one of {len(set(bounds))} purge bounds"
        yield f"{len(history.rejected_cursors)} cursors were rejected"
    yield f"anti-entropy pulled {recording.repaired_row_count} rows"
    if history.feed_passes:
        yield f"{len(history.feed_passes)} passes of the changes feed"
    for state in sorted({state for state, _ in history.leased_writes}):
        durations_ms = sorted(ns // 10**6 for name, ns in history.leased_writes if name == state)
        yield f"writes of a key that a {state} client has leased, in ms: {durations_ms}"
    write_outcomes = Counter(write.request.outcome for write in history.writes)
    yield f"{len(history.writes)} writes: {dict(write_outcomes)}"
    updates = [o for o in history.key_operations if not update_checks.is_read(o)]
    yield (
        f"{len(updates)} updates and writes of their keys: "
        f"{dict(Counter(update.request.outcome for update in updates))}; "
        f"{len(history.key_operations) - len(updates)} reads of those keys"
    )
    saved_row_count = sum(w.request.is_bulk and w.request.outcome == OK for w in history.writes)
    yield f"{saved_row_count} bulk rows saved; {recording.sorted_file_count} sorted files ingested"
    refusal_count = sum(
        availability.is_documented_refusal(request, recording.timeline)
        for request in history.requests
    )
    yield f"{refusal_count} writes refused within 100 ms after a pause (left out of the phases)"
    by_send_time = availability.count_outcomes(
        history.requests, recording.timeline, by_send_time_only=True
    )
    yield (
        f"lowest availability: {availability.describe_lowest_ratio(outcomes)}; "
        f"by send time only: {availability.describe_lowest_ratio(by_send_time)}"
    )
    errors = sum(outcomes.values(), Counter[str]())
    del errors[OK]
    yield f"most frequent errors of requests that had to succeed: {errors.most_common(5)}"
    for (confidence, scope), flags in sorted(groups.items()):
        if scope == "all":
            worst_count = safety_checks.count_worst_window(flags)
            yield f"p={confidence}: {len(flags)} reads, {worst_count} stale in the worst window"
    hit_times_ns = [read.request.send_ns for read in history.reads if read.path == "lease"]
    kinds = [*availability.REQUEST_KINDS, "Java reads", "Java writes"]
    for phase in recording.timeline.phases:
        counts = {kind: outcomes[f"{phase.name} {kind}"] for kind in kinds}
        failures = [f"{c.total() - c[OK]} of {c.total()} {kind}" for kind, c in counts.items() if c]
        duration_s = (phase.end_ns - phase.start_ns) / 1e9
        stall_count = sum(
            phase.start_ns <= stall.end_ns < phase.end_ns for stall in history.client_stalls
        )
        note = f"; the machine stalled the clients {stall_count} times" if stall_count else ""
        if hit_times_ns:
            note += f"; {sum(phase.start_ns <= ns < phase.end_ns for ns in hit_times_ns)} hits"
        yield f"{phase.name}, {duration_s:.0f} s: {', '.join(failures)} failed{note}"

"""Checks that requests succeed, and get a timely reply, whenever the faults allow it."""

import dataclasses
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator

from recorder import WRITE_COMMANDS
from records import DEFAULT_DEADLINE_MS, OK, Interval, Request, Timeline, find_overlapping
from safety_checks import find_denial, is_late_backfill

MINIMUM_SUCCESS_RATIO = 0.99
REQUEST_KINDS = ("reads", "writes", "bulk writes")
UNDISTURBED_MOVE_PHASES = ("reshard_without_fault", "isolate_key_during_flash_sale")
ROLLING_UPGRADE_PHASES = (
    "upgrade_nodes_in_turn",
    "downgrade_nodes_in_turn",
    "upgrade_with_kills",
    "downgrade_with_kills",
    "finalize_upgrade",
)
# Allows for the client's link, retransmissions on it, and scheduling delay.
REPLY_GRACE_MS = 2000
# From docs/commands.md: after a pause of 300 ms, a node refuses writes for 100 ms.
LONG_PAUSE_NS = 300_000_000
WRITE_REFUSAL_NS = 100_000_000


def is_connected(first_region: str, second_region: str, cuts: set[str]) -> bool:
    return first_region + second_region not in cuts and second_region + first_region not in cuts


def is_node_reachable(request: Request, timeline: Timeline) -> bool:
    return request.node_id not in find_overlapping(timeline.unresponsive, request) and is_connected(
        request.client_region, request.node_id[0], find_overlapping(timeline.cuts, request)
    )


def is_quorum_reachable(request: Request, timeline: Timeline) -> bool:
    """Whether W replicas of each shard served, and had a link to the node, throughout."""
    cuts = find_overlapping(timeline.cuts, request)
    not_serving = find_overlapping(timeline.not_serving, request)
    regions = [name for name in timeline.regions if is_connected(request.node_id[0], name, cuts)]
    return all(
        sum(f"{region}{shard}" not in not_serving for region in regions) >= timeline.write_quorum
        for shard in timeline.moving_shards or request.shards
    )


def is_documented_refusal(request: Request, timeline: Timeline) -> bool:
    return (
        request.outcome == "UNAVAILABLE"
        and request.command in WRITE_COMMANDS
        and any(
            pause.name == request.node_id
            and pause.end_ns - pause.start_ns >= LONG_PAUSE_NS
            and 0 <= request.send_ns - pause.end_ns <= WRITE_REFUSAL_NS
            for pause in timeline.pauses
        )
    )


def find_responsible_phase(request: Request, timeline: Timeline) -> Interval | None:
    """Returns the phase that stopped a coordinator of a forwarded write before its deadline.

    Such a write has to get UNKNOWN, since a sent write is never resent.
    """
    if request.outcome != "UNKNOWN":
        return None
    region, node_shard = request.node_id[0], int(request.node_id[1])
    coordinators = {f"{region}{shard}" for shard in request.shards if shard != node_shard}
    end_ns = min(request.receive_ns, request.send_ns + request.deadline_ms * 1_000_000)
    phases = (
        phase
        for outage in timeline.unresponsive
        if outage.name in coordinators and request.send_ns <= outage.start_ns < end_ns
        for phase in timeline.phases
        if phase.start_ns <= outage.start_ns < phase.end_ns
    )
    return next(phases, None)


def select_faults(timeline: Timeline, requests: list[Request]) -> Timeline:
    """Drops the outages and cuts that lie before or after all of `requests`."""
    start_ns = min((request.send_ns for request in requests), default=0)
    end_ns = max((request.receive_ns for request in requests), default=0)

    def select_intervals(intervals: list[Interval]) -> list[Interval]:
        return [item for item in intervals if item.start_ns <= end_ns and start_ns <= item.end_ns]

    return dataclasses.replace(
        timeline,
        unresponsive=select_intervals(timeline.unresponsive),
        not_serving=select_intervals(timeline.not_serving),
        cuts=select_intervals(timeline.cuts),
    )


def count_outcomes(
    requests: list[Request], timeline: Timeline, by_send_time_only: bool = False
) -> dict[str, Counter[str]]:
    """Counts the replies to the requests that have to succeed, per phase and kind.

    LOCAL, a deadline below the default, a missing password and a backfill after a purge ask for
    errors, so these requests are left out.
    """
    outcomes: dict[str, Counter[str]] = defaultdict(Counter)
    requests = sorted(requests, key=lambda request: request.send_ns)
    send_times = [request.send_ns for request in requests]
    for phase in timeline.phases:
        start, end = bisect_left(send_times, phase.start_ns), bisect_left(send_times, phase.end_ns)
        faults = select_faults(timeline, requests[start:end])
        for request in requests[start:end]:
            if (
                not request.is_local
                and request.deadline_ms >= DEFAULT_DEADLINE_MS
                and find_denial(request) is None
                and not is_late_backfill(request)
                and not is_documented_refusal(request, timeline)
                and is_node_reachable(request, faults)
                and is_quorum_reachable(request, faults)
            ):
                kind = "writes" if request.command in WRITE_COMMANDS else "reads"
                kind = "bulk writes" if request.is_bulk else kind
                kind = f"Java {kind}" if request.java_client else kind
                cause = None if by_send_time_only else find_responsible_phase(request, timeline)
                outcomes[f"{(cause or phase).name} {kind}"][request.message or OK] += 1
    return outcomes


def describe_lowest_ratio(outcomes: dict[str, Counter[str]]) -> str:
    ratios = ((counts[OK] / counts.total(), name) for name, counts in outcomes.items() if counts)
    ratio, name = min(ratios, default=(0, "no requests"))
    return f"{ratio:.2%} of {name}"


def check_availability(outcomes: dict[str, Counter[str]]) -> Iterator[str]:
    for name, counts in outcomes.items():
        if counts[OK] < MINIMUM_SUCCESS_RATIO * counts.total():
            yield f"{counts[OK] / counts.total():.2%} of {name} succeeded: {counts.most_common(5)}"


def check_undisturbed_moves(outcomes: dict[str, Counter[str]]) -> Iterator[str]:
    """Without a fault, a move fails no request. A write that waits for a second would fail."""
    for name, counts in outcomes.items():
        if name.startswith(UNDISTURBED_MOVE_PHASES) and counts[OK] < counts.total():
            yield f"{counts.total() - counts[OK]} of {name} failed: {counts.most_common(5)}"


def check_rolling_upgrade(outcomes: dict[str, Counter[str]]) -> Iterator[str]:
    """A rolling upgrade fails no read of the Java client."""
    for phase_name in ROLLING_UPGRADE_PHASES:
        counts = outcomes.get(f"{phase_name} Java reads", Counter())
        if counts[OK] < counts.total():
            yield f"Java reads of {phase_name} failed: {counts.most_common(5)}"


def check_deadlines(requests: list[Request], timeline: Timeline) -> Iterator[str]:
    """A running node answers a tagged request by its deadline, even without a quorum."""
    for request in requests:
        duration_ms = (request.receive_ns - request.send_ns) / 1e6
        is_late = request.is_tagged and duration_ms > request.deadline_ms + REPLY_GRACE_MS
        if is_late and is_node_reachable(request, timeline):
            yield f"no reply for {duration_ms:.0f} ms: {request}"

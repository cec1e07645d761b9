"""Checks of promise 7 and of expiry, on the record of update_load.py.

Each yields one message per violation. None uses a version: the values show the order.
"""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from records import (
    COUNTER_PREFIX,
    EXPIRING_PREFIX,
    OK,
    REGISTER_PREFIX,
    Interval,
    KeyOperation,
    find_overlapping,
)
from safety_checks import READ_OUTCOMES, WRITE_OUTCOMES

READ_COMMANDS = ("GET", "HGET")
UNCERTAIN_OUTCOMES = ("UNKNOWN", "LOST")
# A shard's time counts as the Unix time within 20 ms, and its voters differ by the clock error.
DEADLINE_TOLERANCE_NS = 25_000_000
MINIMUM_SUCCESS_COUNT = 100
COVERED_COMMANDS = ("INCR", "HINCRBY", "GETSET", "SET", "PEXPIREAT", "GET", "HGET")


class Step(NamedTuple):
    """An operation that takes its key from one position in its history to another."""

    operation: KeyOperation
    first_position: int
    last_position: int

    def get_start_ns(self) -> int:
        return self.operation.request.send_ns

    def get_end_ns(self) -> float:
        request = self.operation.request
        return request.receive_ns if request.outcome == OK else math.inf


def is_read(operation: KeyOperation) -> bool:
    return operation.request.command in READ_COMMANDS


def has_succeeded(operation: KeyOperation) -> bool:
    return operation.request.outcome == OK


def may_have_applied(operation: KeyOperation) -> bool:
    return not is_read(operation) and operation.request.outcome in (OK, *UNCERTAIN_OUTCOMES)


def group_by_key(operations: Iterable[KeyOperation], prefix: str) -> Iterable[list[KeyOperation]]:
    groups: dict[str, list[KeyOperation]] = defaultdict(list)
    for operation in operations:
        if operation.key.startswith(prefix):
            groups[operation.key].append(operation)
    return groups.values()


def check_step_order(steps: Iterable[Step]) -> Iterator[str]:
    """No step starts at a position below that of a step which had ended before it was sent."""
    ended_steps = sorted(steps, key=Step.get_end_ns)
    end_times_ns = [step.get_end_ns() for step in ended_steps]
    highest_steps = list(
        itertools.accumulate(ended_steps, lambda a, b: max(a, b, key=lambda s: s.last_position))
    )
    for step in ended_steps:
        count = bisect.bisect_left(end_times_ns, step.get_start_ns())
        if count and step.first_position < highest_steps[count - 1].last_position:
            yield f"{step.operation} is older than the earlier {highest_steps[count - 1].operation}"


def check_counters(operations: Iterable[KeyOperation]) -> Iterator[str]:
    """Each increment has its own value, none is lost, and no value exceeds those that were sent."""
    for group in group_by_key(operations, COUNTER_PREFIX):
        send_times_ns = sorted(o.request.send_ns for o in group if may_have_applied(o))
        increments_by_result: dict[int, KeyOperation] = {}
        steps = []
        for operation in filter(has_succeeded, group):
            result = operation.result
            steps.append(Step(operation, result if is_read(operation) else result - 1, result))
            if result > bisect.bisect_right(send_times_ns, operation.request.receive_ns):
                yield f"an increment applied twice, or after its refusal: {operation}"
            if not is_read(operation):
                if result in increments_by_result:
                    yield f"{operation} has the value of {increments_by_result[result]}"
                increments_by_result[result] = operation
        yield from check_step_order(steps)


def check_registers(operations: Iterable[KeyOperation]) -> Iterator[str]:
    """`GETSET`, `SET` and `GET` of unique values are linearizable.

    A chain is a write and the `GETSET`s that followed it directly, with the reads of their values.
    The history is linearizable if each chain is in order, and no two chains must interleave.
    """
    for group in group_by_key(operations, REGISTER_PREFIX):
        writes = {o.argument: o for o in group if may_have_applied(o)}
        reads: dict[int, list[KeyOperation]] = defaultdict(list)
        successors: dict[int, KeyOperation] = {}
        for operation in group:
            if not has_succeeded(operation) or operation.request.command == "SET":
                continue
            if operation.result and operation.result not in writes:
                yield f"the value was refused or never written: {operation}"
            elif is_read(operation):
                reads[operation.result].append(operation)
            elif operation.result in successors:
                yield f"{operation} replaced the same value as {successors[operation.result]}"
            else:
                successors[operation.result] = operation

        # The value of a GETSET without a reply has an unknown predecessor, so it starts a chain.
        chains = [build_chain(0, reads, successors)]
        for value, write in writes.items():
            if write.request.command == "SET" or not has_succeeded(write):
                chains.append([Step(write, -1, 0), *build_chain(value, reads, successors)])
        for operation in successors.values():
            yield f"the value was replaced before it was written: {operation}"
        for chain in chains:
            yield from check_step_order(chain)
        yield from check_chain_overlaps(chains[0], chains[1:])


def build_chain(
    value: int, reads: dict[int, list[KeyOperation]], successors: dict[int, KeyOperation]
) -> list[Step]:
    """Returns the steps that follow the write of `value`, and removes them from `successors`."""
    steps: list[Step] = []
    for position in itertools.count():
        steps += [Step(read, position, position) for read in reads[value]]
        if value not in successors:
            break
        steps.append(Step(successors.pop(value), position, position + 1))
        value = steps[-1].operation.argument
    return steps


def check_chain_overlaps(initial_chain: list[Step], chains: list[list[Step]]) -> Iterator[str]:
    """Two chains interleave if each has a step that ended before a step of the other started."""
    bounds = sorted(
        ((min(chain, key=Step.get_end_ns), max(chain, key=Step.get_start_ns)) for chain in chains),
        key=lambda bound: bound[0].get_end_ns(),
    )
    first_ends_ns = [first.get_end_ns() for first, _ in bounds]
    # Element i is the last step of the initial chain and of the first i other chains.
    latest_steps = [max(initial_chain, key=Step.get_start_ns, default=None)]
    for index, (first, last) in enumerate(bounds):
        rival = latest_steps[min(index, bisect.bisect_left(first_ends_ns, last.get_start_ns()))]
        if rival is not None and first.get_end_ns() < rival.get_start_ns():
            yield f"{rival.operation} follows an older write than the earlier {first.operation}"
        latest_steps.append(max(latest_steps[-1] or last, last, key=Step.get_start_ns))


def check_expiry(operations: Iterable[KeyOperation]) -> Iterator[str]:
    """A key exists until its deadline and no longer, and never returns once it was missing."""
    for group in group_by_key(operations, EXPIRING_PREFIX):
        creation = min((o for o in group if not is_read(o)), key=lambda o: o.request.send_ns)
        applied_writes = [o for o in group if not is_read(o) and o.result]
        possible_writes = applied_writes + [
            o for o in group if may_have_applied(o) and not has_succeeded(o)
        ]
        steps = []
        for operation in group:
            request = operation.request
            if operation is creation or not has_succeeded(operation):
                continue
            if operation.result and not any(
                write is not operation
                and write.request.send_ns < request.receive_ns
                and request.send_ns < write.argument + DEADLINE_TOLERANCE_NS
                for write in possible_writes
            ):
                yield f"the key exists after its deadline: {operation}"
            if not operation.result and any(
                write.request.receive_ns < request.send_ns
                and request.receive_ns < write.argument - DEADLINE_TOLERANCE_NS
                for write in applied_writes
            ):
                yield f"the key is missing before its deadline: {operation}"
            if creation.result and creation.request.receive_ns < request.send_ns:
                position = int(not operation.result)
                steps.append(Step(operation, position, position))
        yield from check_step_order(steps)


def check_replies(
    operations: Iterable[KeyOperation], redirections: Sequence[Interval]
) -> Iterator[str]:
    for operation in operations:
        request = operation.request
        outcomes = READ_OUTCOMES if is_read(operation) else WRITE_OUTCOMES
        is_redirected = (
            request.outcome == "MOVED"
            and is_read(operation)
            and request.node_id in find_overlapping(redirections, request)
        )
        if request.outcome not in outcomes and not is_redirected:
            yield f"unexpected reply: {operation}"


def check_coverage(operations: Sequence[KeyOperation]) -> Iterator[str]:
    for command in COVERED_COMMANDS:
        count = sum(o.request.command == command and o.result > 0 for o in operations)
        if count < MINIMUM_SUCCESS_COUNT:
            yield f"only {count} {command} commands found or changed a value"

"""The recorded history. All times are CLOCK_MONOTONIC nanoseconds, shared by all processes."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

OK = "OK"
MALFORMED = "MALFORMED"
CLIENT_TIMEOUT_MESSAGE = "UNKNOWN the client gave up"
DEFAULT_CONFIDENCE = 0.999
DEFAULT_DEADLINE_MS = 1000
# From docs/migration.md: every backfill has a lower version.
FIRST_LIVE_VERSION = 0x16345785D8A00000
CORRUPT_VALUE_ID = "corrupt"
# Stands for any value: EXISTS and DEL report only that the key has one.
PRESENT_VALUE_ID = "present"
# The keys of update_load.py have checks of their own. Feeds and exports leave them out.
UPDATED_PREFIX = "updated:"
COUNTER_PREFIX = f"{UPDATED_PREFIX}counter:"
REGISTER_PREFIX = f"{UPDATED_PREFIX}register:"
EXPIRING_PREFIX = f"{UPDATED_PREFIX}expiring:"
# Each role but ANONYMOUS names a password file of `cluster secrets`.
WRITER, READER, ANONYMOUS = "client", "read-only", "anonymous"


class Request(NamedTuple):
    """One command. Requests of a `session` are ordered by `step`; equal steps are concurrent."""

    command: str
    send_ns: int
    receive_ns: int
    outcome: str = OK
    message: str = ""
    client_region: str = "a"
    node_id: str = "a0"
    session: str = ""
    step: int = 0
    requested_confidence: float = DEFAULT_CONFIDENCE
    deadline_ms: int = DEFAULT_DEADLINE_MS
    is_quorum: bool = False
    is_local: bool = False
    is_tagged: bool = True
    shards: tuple[int, ...] = (0,)
    is_bulk: bool = False
    role: str = WRITER
    is_backfill: bool = False
    # The Java client that made the call. Without a `session`, it used its default session.
    java_client: str = ""
    # For CHANGES: the start of the last pass that caught up, which the cursor has passed.
    cursor_ns: int = 0


class Write(NamedTuple):
    """One key of a write. `value_id` is None for a delete; `version` is None if not reported.

    For CMSET, `request` has the outcome of this key.
    """

    request: Request
    key: str
    value_id: str | None
    version: int | None


class Read(NamedTuple):
    """One answered key of a read. `value_id` is None for nil; Redis commands have no `version`."""

    request: Request
    key: str
    value_id: str | None
    version: int | None
    confidence: float | None = None
    path: str = ""


def is_purge_bound(read: Read) -> bool:
    """Whether the key had neither a row nor a tombstone. No write's version has these low bits."""
    return read.value_id is None and read.version is not None and read.version % 8 == 7


class KeyOperation(NamedTuple):
    """One command of update_load.py.

    `argument` is a register's new value, or an expiring key's new deadline as a monotonic time.
    `result` is the returned number, 1 for `OK`, and 0 for nil or an error.
    """

    request: Request
    key: str
    argument: int
    result: int


class Scan(NamedTuple):
    """A complete SCAN iteration over the keys that start with `prefix`."""

    start_ns: int
    end_ns: int
    prefix: str
    keys: frozenset[str]


class Export(NamedTuple):
    """The value id of each key in a file that was written between the two times."""

    start_ns: int
    end_ns: int
    value_ids: dict[str, str | None]


class FeedPass(NamedTuple):
    """The rows of the CHANGES pages up to one that was caught up."""

    start_ns: int
    end_ns: int
    changes: list[Read]
    # The pass began at the cursor NOW, so it covers no earlier write.
    is_initial: bool = False


class Interval(NamedTuple):
    name: str
    start_ns: int
    end_ns: int


def find_overlapping(intervals: Iterable[Interval], request: Request) -> set[str]:
    return {
        interval.name
        for interval in intervals
        if interval.start_ns <= request.receive_ns and request.send_ns <= interval.end_ns
    }


@dataclass
class History:
    requests: list[Request] = field(default_factory=list)
    writes: list[Write] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    key_operations: list[KeyOperation] = field(default_factory=list)
    scans: list[Scan] = field(default_factory=list)
    exports: list[Export] = field(default_factory=list)
    feed_passes: list[FeedPass] = field(default_factory=list)
    rejected_cursors: list[Request] = field(default_factory=list)
    # The state of a client that held a lease on a key, and the nanoseconds that its write took.
    leased_writes: list[tuple[str, int]] = field(default_factory=list)
    # Periods in which a workload process ran late: evidence of an overloaded machine.
    client_stalls: list[Interval] = field(default_factory=list)

    def add_history(self, other: "History") -> None:
        self.requests += other.requests
        self.writes += other.writes
        self.reads += other.reads
        self.key_operations += other.key_operations
        self.scans += other.scans
        self.exports += other.exports
        self.rejected_cursors += other.rejected_cursors
        self.feed_passes += other.feed_passes
        self.leased_writes += other.leased_writes
        self.client_stalls += other.client_stalls


@dataclass
class Timeline:
    """What the fault injector did.

    `cuts` are named by two regions, such as "ac"; the other intervals but `phases` by node id.
    """

    regions: str
    write_quorum: int
    phases: list[Interval] = field(default_factory=list)
    unresponsive: list[Interval] = field(default_factory=list)
    not_serving: list[Interval] = field(default_factory=list)
    pauses: list[Interval] = field(default_factory=list)
    # A node that stops beside another copy in its region may redirect untagged commands.
    redirections: list[Interval] = field(default_factory=list)
    cuts: list[Interval] = field(default_factory=list)
    # The shards that exchange slots. A request may need any of them.
    moving_shards: tuple[int, ...] = ()

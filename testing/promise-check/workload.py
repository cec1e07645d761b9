"""The clients of one region. Each region's workload runs in its own process.

One process per region sends about 7,500 key reads/s and 1,200 key writes/s in all. Clients ignore
health and key ownership. The mix has tagged commands, untagged pipelines, Redis commands, scans,
every read option, deletes, values up to 1 MiB, hot keys, keys that are written only once, readers
that follow writers, and token sessions that change region at every step. `CMSET ... BULK` writes
the same keys in every phase, up to 300 at once and with repeats. `near-cache` and `read-replicas`
add backfills that race with live writes, and a reader of the changes feed that takes each page from
a random node.
"""

import asyncio
import itertools
import random
import time
from collections.abc import Awaitable, Callable, Coroutine
from multiprocessing.synchronize import Event
from typing import Any, NamedTuple

from connection import Connection, call_once
from recorder import Command, Node, Recorder, Route
from records import ANONYMOUS, OK, READER, WRITER, Interval, Scan
from resp import Argument, ErrorReply

HOT_KEYS = [f"hot:{index}" for index in range(6)]
ITEM_KEYS = [f"item:{index}" for index in range(8000)]
ITEM_WEIGHTS = list(itertools.accumulate(rank**-0.99 for rank in range(1, len(ITEM_KEYS) + 1)))
SESSION_KEYS = [f"session:{index}" for index in range(24)]
LARGE_KEYS = [f"large:{index}" for index in range(4)]
CONFIDENCES = [None, None, None, 0.999, 0.999, 0.9999, 0.99, 0.9, 1, 0]
# Sessions with this prefix withhold their tokens: the negative control of the session check.
CONTROL_SESSION_PREFIX = "control"
STEP_TIMEOUT_S = 0.4
MINIMUM_STALL_NS = 150_000_000
# As in `import`.
BULK_DEADLINE_MS = 20_000


class Signals(NamedTuple):
    """Set by the process that runs the phases. Clients start no request while `suspend` is set."""

    stop: Event
    suspend: Event
    # Set by the Java load. The phases wait for it.
    java_connected: Event
    suspend_backfills: Event
    # Without this, a pass of the changes feed that has begun continues during `suspend`.
    suspend_feed_pages: Event


async def wait_until_resumed(signals: Signals) -> bool:
    """Waits while feed pages are suspended. Returns False once the load is stopped."""
    while signals.suspend_feed_pages.is_set() and not signals.stop.is_set():
        await asyncio.sleep(0.05)
    return not signals.stop.is_set()


async def repeat_action(
    signals: Signals, interval_s: float, action: Callable[..., Awaitable[None]], *arguments: Any
) -> None:
    """Runs `action` in a closed loop, at most once per `interval_s`."""
    while not signals.stop.is_set():
        actions = [] if signals.suspend.is_set() else [action(*arguments)]
        await asyncio.gather(*actions, asyncio.sleep(interval_s))


class Workload:
    def __init__(self, region: str, nodes: list[Node], seed: str, signals: Signals) -> None:
        self.recorder = Recorder(region, nodes)
        self._region = region
        self._nodes = nodes
        self._random = random.Random(f"{seed}:{region}")
        self._signals = signals
        self._stop_event, self._suspend_event = signals.stop, signals.suspend
        self._is_secure = nodes[0].secrets_directory is not None
        self._serial_numbers = itertools.count()
        self._tasks: set[asyncio.Task[None]] = set()
        self._rate_scale = 3 / len({node.region for node in nodes})

    async def run_clients(self) -> None:
        await asyncio.gather(
            self._record_stalls(),
            self._run_open_loop(250, self._read_page),
            self._run_open_loop(300, self._read_key),
            self._run_open_loop(100, self._write_hot_key),
            self._run_open_loop(40, self._write_item),
            self._run_open_loop(30, lambda: self._start_task(self._follow_new_key())),
            self._run_open_loop(10, lambda: self._start_task(self._follow_bulk_write())),
            self._run_open_loop(1, lambda: self._start_task(self._follow_new_bulk_keys())),
            self._run_open_loop(10, self._send_unauthorized_request),
            self._run_open_loop(0.2, self._read_large_values),
            self._run_open_loop(0.7, lambda: self._start_task(self._follow_large_value())),
            self._run_open_loop(0.4, lambda: self._start_task(self._scan_keys())),
            self._run_open_loop(2, lambda: self._start_task(self._run_pipelines())),
            *(self._run_token_session(f"token.{self._region}{index}") for index in range(4)),
            self._run_token_session(f"{CONTROL_SESSION_PREFIX}.{self._region}"),
        )
        await self.recorder.finish_requests(timeout_s=5)
        await asyncio.gather(*self._tasks)

    async def _run_open_loop(self, rate_per_s: float, action: Callable[[], None]) -> None:
        due_s = time.monotonic()
        while not self._stop_event.is_set():
            while due_s <= time.monotonic():
                if not self._suspend_event.is_set():
                    action()
                due_s += self._random.expovariate(rate_per_s * self._rate_scale)
            await asyncio.sleep(min(0.5, max(0.002, due_s - time.monotonic())))

    async def _record_stalls(self) -> None:
        while not self._stop_event.is_set():
            start_ns = time.monotonic_ns()
            await asyncio.sleep(0.01)
            end_ns = time.monotonic_ns()
            if end_ns - start_ns > MINIMUM_STALL_NS:
                self.recorder.history.client_stalls.append(Interval(self._region, start_ns, end_ns))

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        self._tasks.add(asyncio.create_task(coroutine))

    def _choose_route(self) -> Route:
        """Ignores health and key ownership, so requests reach paused, loading and foreign nodes."""
        is_remote = self._random.random() < 0.15
        nodes = [node for node in self._nodes if is_remote or node.region == self._region]
        return Route(self._region, self._random.choice(nodes))

    def _choose_direct_route(self) -> Route:
        """Moves the client to a random node's region without delay, faster than replication."""
        node = self._random.choice(self._nodes)
        return Route(node.region, node)

    def _choose_keys(self, key_count: int) -> list[str]:
        keys = self._random.choices(ITEM_KEYS, cum_weights=ITEM_WEIGHTS, k=key_count)
        return [self._random.choice(HOT_KEYS) if self._random.random() < 0.2 else k for k in keys]

    def _build_read(self, name: str, keys: list[str]) -> Command:
        return Command(
            name,
            keys,
            confidence=self._random.choice(CONFIDENCES),
            deadline_ms=self._random.choice([1, 5, 30]) if self._random.random() < 0.03 else None,
            is_quorum=self._random.random() < 0.05,
            is_local=self._random.random() < 0.03,
            has_clock=self._random.random() < 0.3,
            role=READER if self._is_secure else WRITER,
        )

    def _read_page(self) -> None:
        keys = self._choose_keys(self._random.choice([2, 5, 20]))
        is_stock = self._random.random() < 0.15
        command = Command("MGET", keys) if is_stock else self._build_read("CMGET", keys)
        self.recorder.submit_command(self._choose_route(), command)

    def _read_key(self) -> None:
        keys = self._choose_keys(1)
        name = self._random.choices(["CGET", "GET", "EXISTS"], [16, 3, 1])[0]
        command = self._build_read(name, keys) if name == "CGET" else Command(name, keys)
        self.recorder.submit_command(self._choose_route(), command)

    def _build_write(self, key: str) -> Command:
        name = self._random.choices(["CSET", "SET", "CDEL", "DEL"], [80, 10, 8, 2])[0]
        command = Command(name, [key], padding_size=self._random.randrange(300))
        if name.startswith("C"):
            command.has_clock = self._random.random() < 0.3
            command.is_local = self._random.random() < 0.03
            if self._random.random() < 0.03:
                command.deadline_ms = self._random.choice([1, 5, 30])
        return command

    def _write_hot_key(self) -> None:
        key = self._random.choice(HOT_KEYS[: self._random.choice([1, len(HOT_KEYS)])])
        self.recorder.submit_command(self._choose_route(), self._build_write(key))

    def _write_item(self) -> None:
        key = self._random.choice(ITEM_KEYS[: self._random.choice([200, len(ITEM_KEYS)])])
        self.recorder.submit_command(self._choose_route(), self._build_write(key))

    async def _follow_write(self, command: Command, route: Route | None = None) -> bool:
        """Writes, then reads the keys elsewhere without a token. Returns whether all were saved."""
        result = await self.recorder.submit_command(route or self._choose_route(), command)
        for _ in range(2):
            keys = self._random.sample(command.keys, min(20, len(command.keys)))
            read = self._build_read("CGET" if len(keys) == 1 else "CMGET", keys)
            self.recorder.submit_command(self._choose_direct_route(), read)
        return result.outcome == OK

    async def _follow_new_key(self) -> None:
        """These keys are never overwritten, so no later write can mask the loss of one."""
        keys = [f"once:{self._region}:{next(self._serial_numbers)}"]
        if await self._follow_write(Command("CSET", keys)) and self._random.random() < 0.2:
            await self._follow_write(Command("CDEL", keys))

    def _build_bulk_write(self, keys: list[str], route: Route) -> Command:
        """Mostly keeps only the keys of the route's node, which then replicates them together."""
        own_keys = [key for key in keys if self.recorder.get_shard(key) == route.node.shard]
        deadline_ms = self._random.choices([5, 100, 900, BULK_DEADLINE_MS], [1, 1, 1, 27])[0]
        return Command(
            "CMSET",
            own_keys if own_keys and self._random.random() < 0.9 else keys,
            padding_size=self._random.randrange(300),
            deadline_ms=deadline_ms,
            has_clock=self._random.random() < 0.3,
            is_bulk=True,
        )

    async def _follow_bulk_write(self) -> None:
        """The keys are those of the reads, with repeats. 300 of them exceed one batch."""
        key_count = self._random.choices([1, 4, 20, 300], [20, 45, 34, 1])[0]
        route = self._choose_route()
        await self._follow_write(self._build_bulk_write(self._choose_keys(key_count), route), route)

    async def _follow_new_bulk_keys(self) -> None:
        keys = [f"once:{self._region}:{next(self._serial_numbers)}" for _ in range(10)]
        route = self._choose_route()
        command = self._build_bulk_write(keys, route)
        if await self._follow_write(command, route):
            await self._follow_write(Command("CDEL", command.keys[-1:]))

    async def _follow_large_value(self) -> None:
        padding_size = self._random.choice([1400, 20_000, 70_000, 300_000, 1_048_000])
        keys = [self._random.choice(LARGE_KEYS)]
        command = Command("CSET", keys, padding_size, deadline_ms=5000)
        if self._random.random() < 0.2:
            command.name, command.is_bulk, command.deadline_ms = "CMSET", True, BULK_DEADLINE_MS
        await self._follow_write(command)

    def _read_large_values(self) -> None:
        keys = self._random.sample(LARGE_KEYS, 2) + self._choose_keys(40)
        self.recorder.submit_command(self._choose_route(), Command("CMGET", keys, deadline_ms=5000))

    def _send_unauthorized_request(self) -> None:
        """Also goes to nodes that would forward it with their own privileges."""
        if self._is_secure:
            keys = self._choose_keys(1)
            command = self._random.choice(
                [self._build_write(keys[0]), Command("CMSET", keys, is_bulk=True)]
            )
            command.role = self._random.choice([READER, ANONYMOUS])
            if self._random.random() < 0.2:
                command = Command("CGET", keys, role=ANONYMOUS)
            self.recorder.submit_command(self._choose_route(), command)

    async def _scan_keys(self) -> None:
        """Takes each page from another node, and abandons the scan after 20 errors."""
        prefix = f"once:{self._random.choice(self._nodes).region}:"
        start_ns, cursor, keys, error_count = time.monotonic_ns(), b"0", set[str](), 0
        while error_count < 20 and not self._stop_event.is_set():
            arguments: list[Argument] = ["SCAN", cursor, "MATCH", f"{prefix}*", "COUNT", 2000]
            reply = await call_once(self._choose_direct_route().get_endpoint(), arguments)
            if isinstance(reply, ErrorReply):
                error_count += 1
                continue
            cursor = reply[0]
            keys.update(key.decode() for key in reply[1])
            if cursor == b"0":
                scan = Scan(start_ns, time.monotonic_ns(), prefix, frozenset(keys))
                self.recorder.history.scans.append(scan)
                return

    async def _run_pipelines(self) -> None:
        """Sends batches of untagged commands on one connection, which is one session."""
        route = self._choose_route()
        connection = Connection(route.get_endpoint(), is_tagged=False)
        session = f"connection.{self._region}{next(self._serial_numbers)}"
        keys = self._random.sample(SESSION_KEYS, 5) + [self._random.choice(HOT_KEYS)]
        steps = itertools.count()
        for _ in range(6):
            results = []
            for _ in range(self._random.choice([1, 4, 12])):
                command = self._build_pipelined_command(keys)
                command.session, command.step = session, next(steps)
                results.append(self.recorder.submit_command(route, command, connection))
            await asyncio.wait(results, timeout=30)
            if connection.is_closed or self._stop_event.is_set():
                break
        connection.close_socket()

    def _build_pipelined_command(self, keys: list[str]) -> Command:
        reads = ["GET", "GET", "MGET", "EXISTS", "CGET", "CMGET"]
        name = self._random.choice([*reads, "SET", "SET", "MSET", "CSET", "CMSET", "DEL"])
        key_count = 3 if name in ("MGET", "CMGET", "MSET", "CMSET") else 1
        command = Command(name, self._random.sample(keys, key_count))
        command.confidence = 0 if name in ("CGET", "CMGET") else None
        if name == "CMSET" and self._random.random() < 0.5:
            command.is_bulk, command.deadline_ms = True, BULK_DEADLINE_MS
        return command

    async def _run_token_session(self, session: str) -> None:
        """Each step sends one or two commands to random nodes, and joins the replies' tokens."""
        tokens: tuple[bytes, ...] = ()
        keys = self._random.sample(SESSION_KEYS, 3) + HOT_KEYS[:1]
        for step in itertools.count():
            while self._suspend_event.is_set() and not self._stop_event.is_set():
                await asyncio.sleep(0.01)
            if self._stop_event.is_set():
                return
            commands = [self._build_session_command(keys) for _ in range(1 + (step % 5 == 0))]
            for command in commands:
                command.session, command.step = session, step
                command.tokens = () if session.startswith(CONTROL_SESSION_PREFIX) else tokens
            futures = [
                self.recorder.submit_command(self._choose_direct_route(), c) for c in commands
            ]
            await asyncio.wait(futures, timeout=STEP_TIMEOUT_S)
            for command, future in zip(commands, futures):
                if not future.done():
                    command.session = ""  # Later steps do not carry this reply's token.
            new_tokens = [f.result().token for f in futures if f.done()]
            tokens = tuple(token for token in new_tokens if token) or tokens
            await asyncio.sleep(0 if all(new_tokens) else 0.02)

    def _build_session_command(self, keys: list[str]) -> Command:
        name = self._random.choices(["CGET", "CMGET", "CSET", "CDEL", "CMSET"], [8, 6, 5, 1, 1])[0]
        command = Command(name, self._random.sample(keys, 3 if name.startswith("CM") else 1))
        if name == "CMSET":
            command.is_bulk, command.deadline_ms = True, BULK_DEADLINE_MS
        if name in ("CGET", "CMGET"):
            command.confidence = self._random.choice([0, 0, 0, 0.9, None])
            command.is_quorum = self._random.random() < 0.05
        return command

"""Atomic updates and expiring keys, from any region, on keys that no other load uses.

- Counters get `INCR` or `HINCRBY`, and plain reads.
- Registers get `GETSET` and `SET` with unique values, and plain reads.
- An expiring key is created once. Updates then extend its deadline, some at the last moment, and
  readers poll it until after its end.
"""

import asyncio
import itertools
import random
import time

from connection import Connection
from recorder import Node, Recorder, Route
from records import (
    COUNTER_PREFIX,
    EXPIRING_PREFIX,
    OK,
    REGISTER_PREFIX,
    KeyOperation,
    Request,
)
from resp import Argument, ErrorReply
from workload import Signals, repeat_action

KEY_COUNT = 4
CLIENT_COUNT = 6
# Each extends a deadline by PEXPIREAT about once in 10 s, and a scenario needs 100 of those.
EXPIRY_CLIENT_COUNT = 18
CLIENT_INTERVAL_S = 0.05
PIPELINE_LENGTHS = [1, 1, 4]
REPLY_TIMEOUT_S = 5
TTL_RANGE_MS = (100, 900)
POLL_INTERVAL_S = 0.01
# Readers poll from this long before a deadline until this long after it.
POLL_MARGIN_S = 0.1
FINAL_READ_ATTEMPT_COUNT = 20


class UpdateLoad:
    def __init__(self, name: str, nodes: list[Node], seed: str, signals: Signals) -> None:
        self.recorder = Recorder(name, nodes)
        self._nodes = nodes
        self._random = random.Random(f"{seed}:{name}")
        self._signals = signals
        self._serial_numbers = itertools.count()
        self._epoch_offset_ns = time.time_ns() - time.monotonic_ns()
        self._idle_connections: dict[str, list[Connection]] = {node.node_id: [] for node in nodes}

    async def run_clients(self) -> None:
        actions = [self._use_counter, self._use_register, self._read_key] * CLIENT_COUNT
        actions += [self._use_expiring_key] * EXPIRY_CLIENT_COUNT
        await asyncio.gather(
            *(repeat_action(self._signals, CLIENT_INTERVAL_S, action) for action in actions)
        )
        for read in build_reads():
            for _ in range(FINAL_READ_ATTEMPT_COUNT):
                if (await self._send_pipeline([read]))[0].request.outcome == OK:
                    break

    async def _use_counter(self) -> None:
        index = self._random.randrange(KEY_COUNT)
        key = f"{COUNTER_PREFIX}{index}"
        update: list[Argument] = ["HINCRBY", key, "field", 1] if index % 2 else ["INCR", key]
        await self._send_pipeline([update] * self._random.choice(PIPELINE_LENGTHS))

    async def _use_register(self) -> None:
        key = f"{REGISTER_PREFIX}{self._random.randrange(KEY_COUNT)}"
        names = self._random.choices(
            ["GETSET", "SET"], [4, 1], k=self._random.choice(PIPELINE_LENGTHS)
        )
        await self._send_pipeline([[name, key, next(self._serial_numbers) + 1] for name in names])

    async def _read_key(self) -> None:
        await self._send_pipeline([self._random.choice(build_reads())])

    async def _use_expiring_key(self) -> None:
        key = f"{EXPIRING_PREFIX}{next(self._serial_numbers)}"
        deadline_ms = self._draw_deadline_ms(0)
        command: list[Argument] = ["SET", key, 1, *self._random.choice([[], ["NX"]]), "PXAT"]
        polls = []
        while not self._signals.suspend.is_set():
            (write,) = await self._send_pipeline([[*command, deadline_ms]])
            polls.append(asyncio.create_task(self._poll_key(key, deadline_ms)))
            if not write.result or self._random.random() < 0.4:
                break
            await asyncio.sleep(deadline_ms / 1000 - time.time() - self._random.uniform(0, 0.6))
            deadline_ms = self._draw_deadline_ms(deadline_ms)
            command = self._random.choice([["PEXPIREAT", key], ["SET", key, 1, "XX", "PXAT"]])
        await asyncio.gather(*polls)

    def _draw_deadline_ms(self, previous_ms: int) -> int:
        return max(previous_ms, time.time_ns() // 10**6) + self._random.randint(*TTL_RANGE_MS)

    async def _poll_key(self, key: str, deadline_ms: int) -> None:
        await asyncio.sleep(deadline_ms / 1000 - POLL_MARGIN_S - time.time())
        reads = []
        while time.time() < deadline_ms / 1000 + POLL_MARGIN_S or not reads:
            reads.append(asyncio.create_task(self._send_pipeline([["GET", key]])))
            await asyncio.sleep(self._random.uniform(0, 2 * POLL_INTERVAL_S))
        await asyncio.gather(*reads)

    async def _send_pipeline(self, commands: list[list[Argument]]) -> list[KeyOperation]:
        """Uses a random node from its own region, so that clients outrun the replication."""
        node = self._random.choice(self._nodes)
        pool = self._idle_connections[node.node_id]
        connection = pool.pop() if pool else None
        if connection is None or connection.is_closed:
            connection = Connection(Route(node.region, node).get_endpoint(), is_tagged=False)
        send_ns = time.monotonic_ns()
        futures = [connection.send_command(command) for command in commands]
        _, unanswered = await asyncio.wait(futures, timeout=REPLY_TIMEOUT_S)
        if unanswered:
            connection.close_socket()
        pool.append(connection)

        operations = []
        for command, future in zip(commands, futures):
            reply, receive_ns = future.result()
            request = Request(
                str(command[0]),
                send_ns,
                receive_ns,
                client_region=node.region,
                node_id=node.node_id,
                is_tagged=False,
            )
            operations.append(self._build_operation(request, command, reply))
        self.recorder.history.key_operations += operations
        return operations

    def _build_operation(
        self, request: Request, command: list[Argument], reply: object
    ) -> KeyOperation:
        key, argument = str(command[1]), command[-1] if isinstance(command[-1], int) else 0
        if key.startswith(EXPIRING_PREFIX) and argument:
            argument = argument * 10**6 - self._epoch_offset_ns
        if isinstance(reply, ErrorReply):
            request = request._replace(outcome=reply.get_code(), message=reply.message)
            return KeyOperation(request, key, argument, 0)
        result = int(reply) if isinstance(reply, bytes | int) else int(reply == OK)
        return KeyOperation(request, key, argument, result)


def build_reads() -> list[list[Argument]]:
    """Returns one read of each counter and register."""
    reads: list[list[Argument]] = []
    for index in range(KEY_COUNT):
        counter_key = f"{COUNTER_PREFIX}{index}"
        reads.append(["HGET", counter_key, "field"] if index % 2 else ["GET", counter_key])
        reads.append(["GET", f"{REGISTER_PREFIX}{index}"])
    return reads

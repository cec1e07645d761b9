"""The traffic of the Java clients, on the workload's keys. It runs in its own process."""

import asyncio
import itertools
import random

from java_client import POLL, JavaClient
from recorder import Command, Node, Recorder, Route
from records import OK
from workload import BULK_DEADLINE_MS, HOT_KEYS, ITEM_KEYS, SESSION_KEYS, Signals, repeat_action

BUSY_KEYS = [*HOT_KEYS, *SESSION_KEYS, *ITEM_KEYS[:10]]
# The bursts write the last items. The others are never written, so their absence is cached.
COLD_KEYS = [*ITEM_KEYS[-600:], "missing:0", "missing:1"]
CONFIDENCES = [0, 0, 0, 0.9, None, None, 0.9999, 1]
# About 60 rows, so this cache evicts all the time.
SMALL_CACHE_BYTES = 24_000
# On both sides of a lease and of the 250 ms after which a client forgets a key's version.
PAUSE_DURATIONS_S = [0.004, 0.01, 0.015, 0.03, 0.1, 0.3]


class JavaLoad:
    def __init__(self, name: str, nodes: list[Node], seed: str, signals: Signals) -> None:
        self.recorder = Recorder(name, nodes)
        self._clients = [
            JavaClient("a-cached", self.recorder),
            JavaClient("b-evicting", self.recorder, SMALL_CACHE_BYTES),
            JavaClient("c-cached", self.recorder),
            JavaClient("c-uncached", self.recorder, cache_bytes=0),
        ]
        self._random = random.Random(f"{seed}:{name}")
        self._signals = signals
        self._serial_numbers = itertools.count()

    async def run_clients(self) -> None:
        await asyncio.gather(*(client.start_process() for client in self._clients))
        self._signals.java_connected.set()
        signals, clients = self._signals, self._clients
        try:
            await asyncio.gather(
                repeat_action(signals, 0.4, self._pause_client),
                *(repeat_action(signals, 0.05, self._run_moving_session) for _ in range(12)),
                *(repeat_action(signals, 0.1, self._poll_keys, c) for c in clients[:-1]),
                *(repeat_action(signals, 0.02, self._repeat_read, c) for c in clients * 2),
                *(repeat_action(signals, 0.1, self._read_own_write, c) for c in clients * 2),
                *(repeat_action(signals, 0.1, self._abandon_write, c) for c in clients),
                *(repeat_action(signals, 0.2, self._overlap_writes, c) for c in clients),
            )
        finally:
            await asyncio.gather(*(client.kill_process() for client in clients))
        await self.recorder.finish_requests(timeout_s=5)

    async def _pause_client(self) -> None:
        client = self._random.choice(self._clients)
        client.set_paused(True)
        await asyncio.sleep(self._random.choice(PAUSE_DURATIONS_S))
        client.set_paused(False)

    async def _poll_keys(self, client: JavaClient) -> None:
        keys = [HOT_KEYS[0], *self._random.sample(BUSY_KEYS, 5), *self._random.sample(COLD_KEYS, 6)]
        await client.run_command(Command(POLL, keys, confidence=self._random.choice([0, None])))

    def _build_read(self, keys: list[str]) -> Command:
        is_batch = self._random.random() < 0.3
        command = Command("CMGET", keys) if is_batch else Command("CGET", keys[:1])
        command.confidence = self._random.choice(CONFIDENCES)
        return command

    def _build_write(self, keys: list[str]) -> Command:
        return Command("CDEL" if self._random.random() < 0.15 else "CSET", keys[:1])

    def _choose_keys(self) -> list[str]:
        keys = self._random.sample(BUSY_KEYS[1:], 3)
        return [HOT_KEYS[0], *keys[1:]] if self._random.random() < 0.5 else keys

    async def _repeat_read(self, client: JavaClient) -> None:
        """Mixes hits with answers of the region's copies, which may be ahead of the cache."""
        keys = self._choose_keys()
        for _ in range(3):
            await client.run_command(self._build_read(keys))

    async def _read_own_write(self, client: JavaClient) -> None:
        keys = self._choose_keys()
        write = self._build_write(keys)
        if self._random.random() < 0.2:
            write = Command("CMSET", keys, deadline_ms=BULK_DEADLINE_MS, is_bulk=True)
        for command in (self._build_read(keys), write, self._build_read(keys)):
            await client.run_command(command)

    async def _abandon_write(self, client: JavaClient) -> None:
        """Uses a new key, so the final reads show a first write that was stamped late."""
        key = f"abandoned:{next(self._serial_numbers)}"
        deadline_ms = self._random.choice([2, 10, 40, 150, None])
        first = Command("CSET", [key], deadline_ms=deadline_ms, session=key)
        if self._random.random() < 0.5:
            first.deadline_ms, first.caller_timeout_ms = None, deadline_ms
        if (await client.run_command(first)).outcome != OK:
            second = self._build_write([key])
            second.session, second.step = key, 1
            await client.run_command(second)

    async def _overlap_writes(self, client: JavaClient) -> None:
        """A session's writes of one key have to take effect in the order of their calls."""
        key = f"overlapping:{next(self._serial_numbers)}"
        tasks = []
        for step in range(5):
            command = Command("CSET", [key], session=key, step=step)
            tasks.append(asyncio.create_task(client.run_command(command)))
            await asyncio.sleep(self._random.choice([0, 0.01, 0.06]))
        await asyncio.gather(*tasks)

    async def _run_moving_session(self) -> None:
        """Starts without a token, so it can hit at once, and then moves among clients and nodes."""
        session, keys = f"moving.{next(self._serial_numbers)}", self._choose_keys()
        client: JavaClient | None = self._random.choice(self._clients)
        token = None
        for step in range(self._random.choice([2, 4, 12])):
            is_write = self._random.random() < 0.1
            command = self._build_write(keys) if is_write else self._build_read(keys)
            command.session, command.step = session, step
            if token is not None and (client is None or self._random.random() < 0.5):
                client = self._random.choice([*self._clients, None])
                command.tokens = (token,)
            if client is None:
                node = self._random.choice(self.recorder.nodes)
                future = self.recorder.submit_command(Route(node.region, node), command)
                # A paused node must not collect all sessions.
                await asyncio.wait([future], timeout=0.4)
                if not future.done():
                    return
                token = future.result().token or token
            else:
                token = (await client.run_command(command)).token

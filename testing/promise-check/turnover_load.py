"""Keys that are written, deleted much later, and then read, rewritten or backfilled.

A row that outlives a disk copy, a purge or a move before its delete is the one that could return.
"""

import asyncio
import itertools
import random

from recorder import Command, Node, Recorder, Route
from workload import BULK_DEADLINE_MS, Signals, repeat_action

KEY_INTERVAL_S = 0.025
LIFETIMES_S = [0, 1, 4, 12, 30]
TOMBSTONE_RETENTION_S = 3


class TurnoverLoad:
    def __init__(self, name: str, nodes: list[Node], seed: str, signals: Signals) -> None:
        self.recorder = Recorder(name, nodes)
        self._routes = [Route(node.region, node) for node in nodes]
        self._random = random.Random(f"{seed}:{name}")
        self._signals = signals
        self._serial_numbers = itertools.count()
        self._tokens: dict[str, bytes] = {}
        self._tasks: list[asyncio.Task[None]] = []

    async def run_clients(self) -> None:
        await repeat_action(self._signals, KEY_INTERVAL_S, self._start_key)
        for task in self._tasks:
            if not task.cancel():
                task.result()
        await self.recorder.finish_requests(timeout_s=5)

    async def _start_key(self) -> None:
        key = f"turnover:{next(self._serial_numbers)}"
        self._tasks.append(asyncio.create_task(self._run_life_cycle([key])))

    async def _run_life_cycle(self, keys: list[str]) -> None:
        await self._run_step(Command("CGET", keys, confidence=0))
        await self._run_step(self._build_set(keys))
        await asyncio.sleep(self._random.uniform(0, self._random.choice(LIFETIMES_S)))
        await self._run_step(Command("CDEL", keys))
        await asyncio.sleep(self._random.uniform(0.8, 2.5) * TOMBSTONE_RETENTION_S)
        if self._random.random() < 0.3:
            await self._run_step(self._build_set(keys))  # Races with the tombstone's removal.
        for maximum_delay_s in (0, 2, 6, 20, 40):
            await asyncio.sleep(self._random.uniform(0, maximum_delay_s))
            for confidence in (self._random.choice([0, None, 1]), 0):
                await self._run_step(Command("CGET", keys, confidence=confidence))
            read = Command("CGET", keys, is_quorum=self._random.random() < 0.2)
            self.recorder.submit_command(self._random.choice(self._routes), read)

    def _build_set(self, keys: list[str]) -> Command:
        commands = [
            Command("CSET", keys),
            Command("CMSET", keys, deadline_ms=BULK_DEADLINE_MS, is_bulk=True),
            Command("CSET", keys, is_backfill=True),
        ]
        backfill_weight = 0 if self._signals.suspend_backfills.is_set() else 2
        return self._random.choices(commands, [6, 2, backfill_weight])[0]

    async def _run_step(self, command: Command) -> None:
        """Each key is a token session. A backfill is outside it, since it has a lower version."""
        while self._signals.suspend.is_set():
            await asyncio.sleep(self._random.uniform(0.1, 3))
        key = command.keys[0]
        if not command.is_backfill:
            command.session, command.step = key, next(self._serial_numbers)
        command.tokens = (self._tokens[key],) if key in self._tokens else ()
        future = self.recorder.submit_command(self._random.choice(self._routes), command)
        result = await asyncio.shield(future)
        if result.token is not None:
            self._tokens[key] = result.token

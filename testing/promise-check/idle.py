"""The phase in which requests meet a shard that has slowed its heartbeats."""

import asyncio
import itertools
import random
import time

from cluster import Cluster, wait_until
from recorder import Command, Recorder, Route
from records import Interval
from workload import BULK_DEADLINE_MS, ITEM_KEYS, Signals

# One pause is shorter than the hold of an idle shard, and one longer; 0 pauses no node.
PAUSE_DURATIONS_S = (0, 0, 0.04, 0.4)


class IdlePeriods:
    def __init__(self, cluster: Cluster, recorder: Recorder, signals: Signals, seed: str) -> None:
        self._cluster = cluster
        self._recorder = recorder
        self._signals = signals
        self._random = random.Random(seed)
        self._routes = [Route(node.region, node) for node in cluster.nodes if node.shard == 0]
        self._keys = [key for key in ITEM_KEYS[:200] if recorder.get_shard(key) == 0]
        self._steps = itertools.count()

    async def end_idle_periods(self) -> None:
        """Ends each idle period with one kind of request, and the last with the whole workload."""
        self._signals.suspend.set()
        self._signals.suspend_feed_pages.set()
        try:
            await self._wait_until_idle()
            start_ns = time.monotonic_ns()
            for is_bulk, pause_s in itertools.product((False, True), PAUSE_DURATIONS_S):
                await self._follow_first_write(is_bulk, pause_s)
                await self._wait_until_idle()
            await self._read_everywhere(self._keys[:5], ())
            # A phase of its own, so that the workload's requests cannot hide a failure.
            interval = Interval("first_requests_after_idle", start_ns, time.monotonic_ns())
            self._cluster.timeline.phases.append(interval)
            await self._wait_until_idle()
        finally:
            self._signals.suspend.clear()
            self._signals.suspend_feed_pages.clear()

    async def _follow_first_write(self, is_bulk: bool, pause_s: float) -> None:
        """A paused node misses the write, and wakes with the reads in its socket."""
        writer, victim = self._random.sample(self._routes, 2)
        keys = self._random.sample(self._keys, 3 if is_bulk else 1)
        command = Command("CMSET" if is_bulk else "CSET", keys, is_bulk=is_bulk)
        command.deadline_ms = BULK_DEADLINE_MS if is_bulk else None
        command.session, command.step = "idle", next(self._steps)

        async def write_and_read() -> None:
            result = await self._recorder.submit_command(writer, command)
            await self._read_everywhere(keys, (result.token,) if result.token else ())

        async def pause_victim() -> None:
            if pause_s > 0:
                self._cluster.pause_node(victim.node.node_id)
                await asyncio.sleep(pause_s)
                await self._cluster.resume_node(victim.node.node_id)

        await asyncio.gather(pause_victim(), write_and_read())

    async def _read_everywhere(self, keys: list[str], tokens: tuple[bytes, ...]) -> None:
        commands = [Command("CMGET", keys), Command("CMGET", keys, confidence=1)]
        if tokens:
            step = next(self._steps)
            commands.append(
                Command("CMGET", keys, confidence=0, tokens=tokens, session="idle", step=step)
            )
        pairs = itertools.product(self._routes, commands)
        await asyncio.wait([self._recorder.submit_command(*pair) for pair in pairs], timeout=5)

    async def _wait_until_idle(self) -> None:
        async def is_shard_idle() -> bool:
            for route in self._routes:
                reply = await self._cluster.call_node(route.node.node_id, "INFO", "replication")
                if not isinstance(reply, bytes) or b"shard_idle:1" not in reply:
                    return False
            return True

        await wait_until("shard 0 is idle", is_shard_idle)
        # The first slow heartbeats have to arrive, and the request to fall anywhere between two.
        await asyncio.sleep(self._random.uniform(0.1, 0.15))

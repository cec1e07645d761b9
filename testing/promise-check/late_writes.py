"""A phase in which writes arrive after their senders gave up and wrote the keys again."""

import asyncio
import itertools

from cluster import Cluster
from connection import Connection
from java_client import JavaClient
from recorder import Command, Recorder, Route
from workload import Signals

# Below the default, since the availability check would expect a delayed write to succeed.
DEADLINE_MS = 900
# Longer than the deadline and the session's next write.
DELAY_S = 1.6
LINK_STALL_S = 1.5
# Longer than a failover, and shorter than the pause after which a node refuses writes.
VOTER_PAUSE_S = 0.2
COMMAND_PAIRS = [("CSET", "CSET"), ("CSET", "CDEL"), ("CDEL", "CSET")]


class LateWrites:
    """Each key belongs to one session, so that no other write hides the late one."""

    def __init__(self, cluster: Cluster, recorder: Recorder, signals: Signals) -> None:
        self._cluster = cluster
        self._recorder = recorder
        self._suspend_event = signals.suspend
        keys = (f"late:{index}" for index in itertools.count())
        self._keys = (key for key in keys if recorder.get_shard(key) == 0)

    async def delay_writes_on_fresh_connections(self) -> None:
        cases = itertools.product(self._cluster.nodes, COMMAND_PAIRS, [False, True])
        await asyncio.gather(
            *(
                self._delay_client_write(Route(node.region, node), names, has_bounds)
                for node, names, has_bounds in cases
            )
        )
        if any(node.shard == 1 for node in self._cluster.nodes):
            # Other requests would use the forwarding node's connections first.
            self._suspend_event.set()
            try:
                await asyncio.sleep(1)
                await self._delay_forwarded_writes()
            finally:
                self._suspend_event.clear()

    async def overwrite_behind_paused_voter(self) -> None:
        """A Java client's first write waits in the socket of a0, and the second can go to b0."""
        client = JavaClient("a-overwriting", self._recorder)

        async def write_twice(deadline_ms: int | None, caller_timeout_ms: int | None) -> None:
            key = next(self._keys)
            first = Command("CSET", [key], session=key)
            first.deadline_ms, first.caller_timeout_ms = deadline_ms, caller_timeout_ms
            await client.run_command(first)
            await client.run_command(Command("CSET", [key], session=key, step=1))

        await client.start_process()
        try:
            await write_twice(None, None)
            for _ in range(4):
                self._cluster.pause_node("a0")
                writes = asyncio.gather(write_twice(40, None), write_twice(None, 40))
                await asyncio.sleep(VOTER_PAUSE_S)
                await self._cluster.resume_node("a0")
                await asyncio.gather(writes, asyncio.sleep(1))
        finally:
            await client.kill_process()

    async def _delay_client_write(
        self, route: Route, names: tuple[str, str], has_bounds: bool
    ) -> None:
        """The client sends either BEFORE and AFTER, or only CLOCK."""
        key = next(self._keys)
        await self._recorder.submit_command(route, Command("CSET", [key]))
        version = next(w.version for w in reversed(self._recorder.history.writes) if w.key == key)
        first, second = (
            Command(name, [key], session=key, step=step) for step, name in enumerate(names)
        )
        first.deadline_ms, first.delay_s = DEADLINE_MS, DELAY_S
        if has_bounds and version is not None:
            first.before_clock = second.after_clock = version + DEADLINE_MS * 500_000
        else:
            first.has_clock = True
        connection = Connection(route.get_endpoint(), is_tagged=False)
        await self._recorder.submit_command(route, first, connection)
        await self._recorder.submit_command(self._get_route("c0"), second)
        await asyncio.sleep(DELAY_S)
        connection.close_socket()

    async def _delay_forwarded_writes(self) -> None:
        """With a0 dead, the first requests from a1 to b0 meet a stalled link."""
        await self._cluster.kill_nodes("a1")
        await self._cluster.restart_nodes("a1")
        route = self._get_route("a1")
        for _ in range(4):
            await self._recorder.submit_command(route, Command("SET", [next(self._keys)]))
            await asyncio.sleep(0.3)
        await self._cluster.kill_nodes("a0")
        await self._cluster.change_links(["ab"], "--cut")
        connection = Connection(route.get_endpoint(), is_tagged=False)
        results = [
            self._recorder.submit_command(
                route, Command(name, [key], session=key, step=step), connection
            )
            for names, key in zip([("SET", "DEL"), *COMMAND_PAIRS], self._keys)
            for step, name in enumerate(names)
        ]
        await asyncio.wait(results, timeout=LINK_STALL_S)
        await self._cluster.change_links(["ab"], "--restore")
        await self._cluster.restart_nodes("a0")
        connection.close_socket()

    def _get_route(self, node_id: str) -> Route:
        node = next(node for node in self._cluster.nodes if node.node_id == node_id)
        return Route(node.region, node)

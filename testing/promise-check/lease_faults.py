"""Phases that try to make a lease outlast an acknowledgement, or to make a write wait for one."""

import asyncio
import random
import time

from cluster import Cluster
from java_client import ALTERNATE, POLL, JavaClient
from recorder import Command, Recorder, Route
from workload import BULK_DEADLINE_MS, ITEM_KEYS

# More rows than a node's ring of changed keys holds.
OVERFLOW_ROW_COUNT = 70_000
ROWS_PER_COMMAND = 250
CONCURRENT_COMMAND_COUNT = 40
KILLED_CLIENT_COUNT = 3
ALTERNATION_WRITE_COUNT = 400


class LeaseFaults:
    def __init__(self, cluster: Cluster, recorder: Recorder, seed: str) -> None:
        self._cluster = cluster
        self._recorder = recorder
        self._random = random.Random(f"{seed}:leases")
        self._regions = cluster.timeline.regions
        self._route = Route("a", cluster.nodes[0])

    async def isolate_regions_briefly(self) -> None:
        """A region's nodes hear nothing, while the others keep acknowledging writes."""
        durations_s = [0.01, 0.02, 0.04, 0.08, 0.15, 0.3, 0.6, 1.5] * 2
        for duration_s in self._random.sample(durations_s, len(durations_s)):
            region = self._random.choice(self._regions)
            await self._cluster.set_incoming_links_cut(region, True)
            await asyncio.sleep(duration_s)
            await self._cluster.set_incoming_links_cut(region, False)
            await asyncio.sleep(self._random.choice([0.1, 1]))

    async def partition_one_region(self) -> None:
        region = self._random.choice(self._regions)
        links = [region + other for other in self._regions if other != region]
        await self._cluster.change_links(links, "--cut")
        await asyncio.sleep(3)
        await self._cluster.change_links(links, "--restore")

    async def load_behind_paused_client(self) -> None:
        """A client is paused while its cached rows change, and those changes leave the ring."""
        keys = [key for key in ITEM_KEYS if self._recorder.get_shard(key) == 0]
        cached_keys, other_keys = keys[-ROWS_PER_COMMAND:], keys[:-ROWS_PER_COMMAND]
        client = JavaClient(f"{self._random.choice(self._regions)}-paused", self._recorder)
        await client.start_process()
        try:
            await client.run_command(Command(POLL, other_keys[:1]))
            await client.run_command(Command(POLL, cached_keys))
            client.set_paused(True)
            await self._write_rows(cached_keys)
            for _ in range(OVERFLOW_ROW_COUNT // ROWS_PER_COMMAND // CONCURRENT_COMMAND_COUNT):
                groups = (
                    self._random.sample(other_keys, ROWS_PER_COMMAND)
                    for _ in range(CONCURRENT_COMMAND_COUNT)
                )
                await asyncio.gather(*map(self._write_rows, groups))
            client.set_paused(False)
            await client.run_command(Command(POLL, cached_keys[:5]))
            await client.run_command(Command(POLL, cached_keys))
        finally:
            await client.kill_process()

    async def stop_lease_holders(self) -> None:
        """Times writes of a key whose lease holder runs, or has just been paused or killed."""
        for index in range(KILLED_CLIENT_COUNT):
            client = JavaClient(f"c-holder{index}", self._recorder)
            await client.start_process()
            for state in [*["running", "paused"] * 3, "killed"]:
                keys = [f"leased:{index}"]
                await client.run_command(Command(POLL, keys))
                client.set_paused(state == "paused")
                if state == "killed":
                    await asyncio.gather(client.kill_process(), self._time_write(keys, state))
                else:
                    await self._time_write(keys, state)
                    client.set_paused(False)

    async def alternate_misses_and_hits(self) -> None:
        """A node shows a version before its acknowledgement, while the old row is still leased.

        That answer usually replaces the row. It cannot if its entry came late, or if it is from
        the region's other copy, so the links lose packets and the copies pause.
        """
        keys, links = ["alternating"], ["ab", "ac", "bc"]
        nodes = [n for n in self._cluster.nodes if n.shard == self._recorder.get_shard(keys[0])]
        clients = [JavaClient(f"{region}-alternating", self._recorder) for region in "bc"]

        async def write_key() -> None:
            for _ in range(ALTERNATION_WRITE_COUNT):
                node = self._random.choice(nodes)
                self._recorder.submit_command(Route(node.region, node), Command("CSET", keys))
                await asyncio.sleep(0.025)

        async def read_key(client: JavaClient) -> None:
            while not writer.done():
                await client.run_command(Command(ALTERNATE, keys))

        async def pause_copies() -> None:
            while not writer.done():
                node_id = self._random.choice([n.node_id for n in nodes if n.region == "c"])
                self._cluster.pause_node(node_id)
                await asyncio.sleep(0.015)
                await self._cluster.resume_node(node_id)
                await asyncio.sleep(0.1)

        await asyncio.gather(*(client.start_process() for client in clients))
        try:
            await self._cluster.change_links(links, "--loss-percent=2", "--jitter-ms=10")
            writer = asyncio.create_task(write_key())
            await asyncio.gather(writer, pause_copies(), *map(read_key, clients))
            await self._cluster.change_links(links, "--restore")
        finally:
            await asyncio.gather(*(client.kill_process() for client in clients))

    async def _time_write(self, keys: list[str], holder_state: str) -> None:
        start_ns = time.monotonic_ns()
        await self._recorder.submit_command(self._route, Command("CSET", keys))
        self._recorder.history.leased_writes.append((holder_state, time.monotonic_ns() - start_ns))

    async def _write_rows(self, keys: list[str]) -> None:
        command = Command("CMSET", keys, 0, deadline_ms=BULK_DEADLINE_MS, is_bulk=True)
        await self._recorder.submit_command(self._route, command)

"""The fault phases of read replicas. Each ends with the nodes that the cluster started with."""

import asyncio
import random
import shutil

from cluster import Cluster

# From docs/java-client.md: a client finds an added read replica within this time.
DISCOVERY_S = 13


class ReadReplicaFaults:
    """Region c is the usual victim, since it has Java clients with and without a near cache."""

    def __init__(self, cluster: Cluster, seed: str) -> None:
        self._cluster = cluster
        self._random = random.Random(f"{seed}:read replicas")

    async def pause_copies_in_turn(self) -> None:
        """Reads move to a copy at the moment at which it wakes, and is furthest behind."""
        node_ids = self._random.sample(["c0", "c0-r1"], 2)
        self._cluster.pause_node(node_ids[0])
        for duration_s in self._random.sample([0.005, 0.02, 0.05, 0.1, 0.28, 0.6] * 3, 18):
            await asyncio.sleep(duration_s)
            self._cluster.pause_node(node_ids[1])
            await self._cluster.resume_node(node_ids[0])
            node_ids.reverse()
        await self._cluster.resume_node(node_ids[0])

    async def kill_voter_of_frozen_read_replica(self) -> None:
        voter = f"{self._random.choice('acc')}0"
        self._cluster.pause_node(f"{voter}-r1")
        await asyncio.sleep(5)
        await self._cluster.kill_nodes(voter)
        await self._cluster.resume_node(f"{voter}-r1")
        await asyncio.sleep(3)
        await self._cluster.restart_nodes(voter)

    async def erase_all_read_replicas(self) -> None:
        node_ids = [node.node_id for node in self._cluster.nodes if node.is_read_replica()]
        await self._erase_nodes(*node_ids)

    async def erase_one_region(self) -> None:
        voter = f"{self._random.choice('abc')}0"
        await self._erase_nodes(voter, f"{voter}-r1")

    async def add_and_remove_read_replica(self) -> None:
        """Only the Java clients and forwarding nodes find it. Pauses of c0 move reads to it."""
        node_id = (await self._cluster.run_command("add-read-replica", "c0")).split()[-1]
        await asyncio.sleep(DISCOVERY_S)
        for duration_s in (0.02, 0.1, 0.6):
            self._cluster.pause_node("c0")
            await asyncio.sleep(duration_s)
            await self._cluster.resume_node("c0")
            await asyncio.sleep(0.3)
        await self._cluster.run_command("remove-read-replica", node_id)

    async def remove_and_add_read_replica(self) -> None:
        """The new node has the id, the addresses and the data directory of the removed one."""
        await self._cluster.recreate_read_replica(f"{self._random.choice('acc')}0-r1")

    async def _erase_nodes(self, *node_ids: str) -> None:
        await self._cluster.kill_nodes(*node_ids)
        for node_id in node_ids:
            shutil.rmtree(self._cluster.get_data_directory(node_id))
        await asyncio.sleep(3)
        await self._cluster.restart_nodes(*node_ids)

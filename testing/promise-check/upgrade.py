"""Phases that move a cluster from a release with another peer protocol to this one."""

import asyncio
import random

from cluster import Cluster, wait_until

# From docs/deployment.md: an upgraded node logs both protocol versions.
REFUSAL_MESSAGE = "the sender has peer protocol version"
MIXED_DURATION_S = 4


class Upgrade:
    def __init__(self, cluster: Cluster, seed: str) -> None:
        self._cluster = cluster
        self._regions = random.Random(seed).sample(cluster.timeline.regions, 3)

    async def upgrade_all_nodes(self) -> None:
        """The documented procedure, but one region is killed, so its logs have to be replayed."""
        node_ids = [node.node_id for node in self._cluster.nodes]
        victims = {node_id for node_id in node_ids if node_id[0] == self._regions[0]}
        await asyncio.gather(
            self._cluster.kill_nodes(*victims),
            *map(self._cluster.drain_node, set(node_ids) - victims),
        )
        self._cluster.upgraded_node_ids.update(node_ids)
        await self._cluster.restart_nodes(*node_ids)

    async def upgrade_nodes_in_turn(self) -> None:
        """Against that procedure: a new node and then an old one run without peers."""
        first, second, last = [f"{region}0" for region in self._regions]
        await self._cluster.drain_node(first)
        await self._start_beside_old_node(first)
        await asyncio.sleep(MIXED_DURATION_S)
        self._cluster.record_start_of_outage(last)
        await self._cluster.kill_nodes(second)
        await self._start_beside_old_node(second)
        await asyncio.gather(*map(self._cluster.wait_until_serving, (first, second)))
        await asyncio.sleep(MIXED_DURATION_S)
        await self._cluster.drain_node(last)
        self._cluster.upgraded_node_ids.add(last)
        await self._cluster.restart_nodes(last)

    async def _start_beside_old_node(self, node_id: str) -> None:
        async def has_logged_refusal() -> bool:
            return REFUSAL_MESSAGE in self._cluster.read_log(node_id)

        self._cluster.upgraded_node_ids.add(node_id)
        await self._cluster.spawn_node(node_id)
        await wait_until(f"node {node_id} logs '{REFUSAL_MESSAGE}'", has_logged_refusal)

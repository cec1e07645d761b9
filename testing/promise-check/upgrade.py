"""Phases that move a cluster between the previous release and this one.

- `upgrade_all_nodes`: All nodes stop, one region by `kill -9`, and start on this release. This is
  the only phase that also works from a release before 0.2.0.
- `upgrade_nodes_in_turn`, `downgrade_nodes_in_turn`: SIGTERM and a start on the other release.
- `upgrade_with_kills`, `downgrade_with_kills`: Each node gets `kill -9` instead, and another one
  during its first start on the other release.
- `finalize_upgrade`: Every node must then use the new feature level.
- `upgrade_one_region`, `upgrade_with_second_voter_down`: Leave one and two regions on this release
  for the faults that follow.
- `finalize_with_dead_node`: The command must refuse. The other nodes are then finalized, as if the
  node had died after the command's check.
- `start_previous_release`: On a current and an empty disk, it must exit and log why.
"""

import asyncio
import random
import shutil

from cluster import LAUNCHER, Cluster, ClusterError

# From docs/upgrades.md.
REFUSAL_MESSAGE = "but this release supports only level"
MAX_KILL_DELAY_S = 4


class Upgrade:
    def __init__(self, cluster: Cluster, seed: str) -> None:
        self._cluster = cluster
        self._random = random.Random(seed)
        self._regions = self._random.sample(cluster.timeline.regions, 3)
        # Voters come before read replicas, as the docs require.
        self._node_ids = [node.node_id for node in cluster.nodes]

    async def upgrade_all_nodes(self) -> None:
        victims = self._list_nodes(self._regions[0])
        await asyncio.gather(
            self._cluster.kill_nodes(*victims),
            *map(self._cluster.drain_node, set(self._node_ids) - set(victims)),
        )
        self._cluster.upgraded_node_ids.update(self._node_ids)
        await self._cluster.restart_nodes(*self._node_ids)

    async def upgrade_nodes_in_turn(self) -> None:
        await self._switch_releases(self._node_ids)

    async def downgrade_nodes_in_turn(self) -> None:
        await self._switch_releases(self._node_ids, is_upgrade=False)

    async def upgrade_with_kills(self) -> None:
        await self._switch_releases(self._node_ids, has_kills=True)

    async def downgrade_with_kills(self) -> None:
        await self._switch_releases(self._node_ids, is_upgrade=False, has_kills=True)

    async def upgrade_one_region(self) -> None:
        await self._switch_releases(self._list_nodes(self._regions[0]))
        await self._require_refused_finalization(f"{self._regions[1]}0")

    async def upgrade_with_second_voter_down(self) -> None:
        victim = f"{self._regions[2]}0"
        node_ids = self._list_nodes(self._regions[1])
        await self._cluster.kill_nodes(victim)
        await asyncio.gather(*map(self._cluster.drain_node, node_ids))
        self._cluster.upgraded_node_ids.update(node_ids)
        await self._cluster.restart_nodes(*node_ids)
        await self._cluster.restart_nodes(victim)

    async def finalize_upgrade(self) -> None:
        await self._cluster.run_command("finalize-upgrade", launcher=LAUNCHER)
        for node_id in self._node_ids:
            info = await self._cluster.read_info(node_id)
            if not info or info["feature_level"] != info["supported_feature_level"]:
                raise ClusterError(f"node {node_id} has feature_level {info.get('feature_level')}")

    async def finalize_with_dead_node(self) -> None:
        await self._switch_releases(self._list_nodes(self._regions[2]))
        victim = f"{self._regions[2]}0"
        info = await self._cluster.read_info(victim)
        level = info["supported_feature_level"]
        await self._cluster.kill_nodes(victim)
        await self._require_refused_finalization(victim)
        for node_id in set(self._node_ids) - {victim}:
            await self._cluster.call_node(
                node_id, "FEATURELEVEL", info["cluster_id"], node_id, level, level
            )
        await self._require_refused_start(victim)
        await self._cluster.restart_nodes(victim)
        await self.finalize_upgrade()

    async def start_previous_release(self) -> None:
        victim = self._random.choice(self._node_ids)
        await self._cluster.drain_node(victim)
        await self._require_refused_start(victim)
        shutil.rmtree(self._cluster.get_data_directory(victim))
        await self._require_refused_start(victim)
        await self._cluster.restart_nodes(victim)

    def _list_nodes(self, region: str) -> list[str]:
        return [node.node_id for node in self._cluster.nodes if node.region == region]

    async def _switch_releases(
        self, node_ids: list[str], is_upgrade: bool = True, has_kills: bool = False
    ) -> None:
        for node_id in node_ids:
            if is_upgrade:
                self._cluster.upgraded_node_ids.add(node_id)
            else:
                self._cluster.upgraded_node_ids.discard(node_id)
            if has_kills:
                await self._cluster.kill_nodes(node_id)
                await self._cluster.spawn_node(node_id)
                await asyncio.sleep(self._random.uniform(0, MAX_KILL_DELAY_S))
                await self._cluster.kill_nodes(node_id)
            else:
                await self._cluster.drain_node(node_id)
            await self._cluster.restart_nodes(node_id)

    async def _require_refused_finalization(self, node_id: str) -> None:
        try:
            output = await self._cluster.run_command("finalize-upgrade", launcher=LAUNCHER)
        except ClusterError as error:
            output = str(error)
        if "nothing was changed" not in output or f"{node_id}:" not in output:
            raise ClusterError(f"finalize-upgrade did not refuse because of {node_id}: {output}")

    async def _require_refused_start(self, node_id: str) -> None:
        message_count = self._cluster.read_log(node_id).count(REFUSAL_MESSAGE)
        await self._cluster.run_command("start-node", node_id)
        await self._cluster.wait_until_dead(node_id)
        if self._cluster.read_log(node_id).count(REFUSAL_MESSAGE) == message_count:
            raise ClusterError(f"node {node_id} exited without logging '{REFUSAL_MESSAGE}'")

"""Phases in which a node, or its disk, misses deletes and also the purge of their tombstones."""

import asyncio
import itertools
import random

from cluster import Cluster, wait_until
from recorder import Command, Recorder, Route
from records import OK, is_purge_bound
from workload import Signals


class PurgeFaults:
    def __init__(self, cluster: Cluster, recorder: Recorder, signals: Signals, seed: str) -> None:
        self._cluster = cluster
        self._recorder = recorder
        self._signals = signals
        self._random = random.Random(f"{seed}:purge")
        self._nodes = [node for node in cluster.nodes if node.shard == 0]
        keys = (f"purged:{index}" for index in itertools.count())
        self._probe_keys = (key for key in keys if recorder.get_shard(key) == 0)

    async def purge_after_backfills(self) -> None:
        """Backfills defer the first purge. Afterwards they resume, and must revive no key."""
        self._signals.suspend_backfills.set()
        await self.wait_for_purge()
        self._signals.suspend_backfills.clear()

    async def restore_region_from_before_purge(self) -> None:
        """Then kills its nodes twice during their rebuild."""
        node_ids = self._choose_region()
        await self._restore_disks_from_before_purge(node_ids)
        for _ in range(2):
            await asyncio.gather(*map(self._interrupt_recovery, node_ids))
        await self._cluster.restart_nodes(*node_ids)

    async def reboot_shard_with_disk_from_before_purge(self) -> None:
        """No marker tells the old disk from the others, and it starts first, as a donor."""
        old_node_ids = self._choose_region()
        await self._restore_disks_from_before_purge(old_node_ids)
        other_ids = [node.node_id for node in self._nodes if node.node_id not in old_node_ids]
        await self._cluster.kill_nodes(*other_ids)
        self._cluster.delete_markers()

        async def restart_later(node_id: str) -> None:
            await asyncio.sleep(self._random.uniform(1, 6))
            await self._cluster.restart_nodes(node_id)

        await asyncio.gather(
            self._cluster.restart_nodes(*old_node_ids), *map(restart_later, other_ids)
        )

    async def isolate_region_past_retention(self) -> None:
        region = self._random.choice(self._cluster.timeline.regions)
        await self._cluster.set_incoming_links_cut(region, True)
        await asyncio.sleep(10)
        await self._cluster.set_incoming_links_cut(region, False)
        await self.wait_for_purge()

    async def kill_voters_between_purges(self) -> None:
        """The steady deletes keep the agreement running, so each kill interrupts a round."""
        for region in self._random.sample(self._cluster.timeline.regions, 3):
            await self.wait_for_purge()
            await asyncio.sleep(self._random.uniform(0, 2))
            await self._cluster.kill_nodes(f"{region}0")
            await self._cluster.restart_nodes(f"{region}0")

    async def stop_read_replicas_across_purge(self) -> None:
        """One is killed and two are frozen, of which one wakes without its region's voter."""
        node_ids = [node.node_id for node in self._nodes if node.is_read_replica()]
        killed_id, *frozen_ids = self._random.sample(node_ids, len(node_ids))
        for node_id in frozen_ids:
            self._cluster.pause_node(node_id)
        await self._cluster.kill_nodes(killed_id)
        for _ in range(2):
            await self.wait_for_purge()
        voter_id = frozen_ids[0].split("-")[0]
        await self._cluster.kill_nodes(voter_id)
        await asyncio.gather(
            *map(self._cluster.resume_node, frozen_ids),
            self._cluster.restart_nodes(killed_id, voter_id),
        )

    async def wait_for_purge(self) -> None:
        """Deletes a key of shard 0, and waits until it reads with a purge bound."""
        keys, route = [next(self._probe_keys)], Route("a", self._nodes[0])

        async def is_deleted() -> bool:
            return (await self._recorder.submit_command(route, Command("CDEL", keys))).outcome == OK

        async def is_purged() -> bool:
            result = await self._recorder.submit_command(route, Command("CGET", keys, confidence=1))
            return result.outcome == OK and is_purge_bound(self._recorder.history.reads[-1])

        await wait_until(f"{keys[0]} is deleted", is_deleted)
        await wait_until(f"the tombstone of {keys[0]} is purged", is_purged)

    def _choose_region(self) -> list[str]:
        region = self._random.choice(self._cluster.timeline.regions)
        return [node.node_id for node in self._nodes if node.region == region]

    async def _restore_disks_from_before_purge(self, node_ids: list[str]) -> None:
        """Leaves the nodes dead."""
        await self._cluster.copy_disks(*node_ids)
        await self.wait_for_purge()
        await asyncio.sleep(self._random.uniform(0, 4))
        await self._cluster.restore_disks(*node_ids)

    async def _interrupt_recovery(self, node_id: str) -> None:
        log_length = len(self._cluster.read_log(node_id))

        async def is_recovering() -> bool:
            return f"node {node_id} is " in self._cluster.read_log(node_id)[log_length:]

        await self._cluster.spawn_node(node_id)
        await wait_until(f"node {node_id} logs its state", is_recovering)
        await asyncio.sleep(self._random.uniform(0, 1.5))
        await self._cluster.kill_nodes(node_id)

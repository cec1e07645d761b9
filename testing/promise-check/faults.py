"""The fault phases. Each ends with all nodes serving, and stays within W-1 failed disks."""

import asyncio
import itertools
import random
import shutil
from pathlib import Path

from cluster import Cluster

FREEZE_DURATION_S = 8


class Faults:
    """Victims are nodes of shard 0; other shards' nodes forward to them."""

    def __init__(self, cluster: Cluster, seed: str) -> None:
        self._cluster = cluster
        self._random = random.Random(seed)
        self._regions = cluster.timeline.regions
        self._write_quorum = cluster.timeline.write_quorum
        self._links = ["".join(pair) for pair in itertools.combinations(self._regions, 2)]

    async def run_without_fault(self) -> None:
        await asyncio.sleep(4)

    async def freeze_nodes(self) -> None:
        victims = self._choose_minority()
        for node_id in victims:
            self._cluster.pause_node(node_id)
        await asyncio.sleep(FREEZE_DURATION_S)
        await asyncio.gather(*map(self._cluster.resume_node, victims))

    async def stall_majority(self) -> None:
        """Every entry stays pending for 2 s, and its remaining votes arrive late."""
        regions = self._random.sample(self._regions, len(self._regions) - self._write_quorum + 1)
        victims = [f"{region}0" for region in regions]
        for node_id in victims:
            self._cluster.pause_node(node_id)
        await asyncio.sleep(2)
        await asyncio.gather(*map(self._cluster.resume_node, victims))
        await asyncio.sleep(1)

    async def pause_nodes_briefly(self) -> None:
        """The durations lie on both sides of the hold and of the pause and silence detectors."""
        for duration_s in self._random.sample([0.02, 0.05, 0.1, 0.15, 0.2, 0.28, 0.4, 0.6], 8):
            victims = self._choose_minority()
            for node_id in victims:
                self._cluster.pause_node(node_id)
            await asyncio.sleep(duration_s)
            await asyncio.gather(*map(self._cluster.resume_node, victims))
            await asyncio.sleep(0.5)

    async def restore_old_disks(self) -> None:
        """Kills and restarts nodes, then restarts them again on a copy from the first kill."""
        victims = self._choose_minority()
        await self._cluster.copy_disks(*victims)
        await asyncio.sleep(2)
        await self._cluster.restore_disks(*victims)
        await self._cluster.restart_nodes(*victims)

    async def damage_disks(self) -> None:
        victims = self._choose_minority()
        await self._cluster.kill_nodes(*victims)
        for node_id in victims:
            pattern = self._random.choice(["log/*.log", "rows/*.sst", "rows/*.log", "*/*"])
            for file in sorted(self._cluster.get_data_directory(node_id).glob(pattern)):
                self._flip_bytes(file)
        await self._cluster.restart_nodes(*victims)

    async def erase_all_copies_but_one(self) -> None:
        """Lets exactly W replicas save writes, kills them, and erases W-1 of their disks.

        The erased nodes and the replicas that missed the writes then form a majority. The only
        node with the writes restarts last.
        """
        voters = self._random.sample(self._regions, self._write_quorum)
        links = [link for link in self._links if (link[0] in voters) != (link[1] in voters)]
        survivor, *victims = [f"{region}0" for region in voters]
        await self._cluster.change_links(links, "--cut")
        await asyncio.sleep(3)
        await self._cluster.kill_nodes(survivor, *victims)
        for node_id in victims:
            shutil.rmtree(self._cluster.get_data_directory(node_id))

        async def restart_survivor() -> None:
            await self._cluster.change_links(links, "--restore")
            await asyncio.sleep(4)
            await self._cluster.restart_nodes(survivor)

        await asyncio.gather(self._cluster.restart_nodes(*victims), restart_survivor())

    async def kill_all_nodes(self) -> None:
        """In half of the runs the markers disappear too, as they do in a reboot."""
        node_ids = [node.node_id for node in self._cluster.nodes]
        await self._cluster.kill_nodes(*node_ids)
        if self._random.random() < 0.5:
            self._cluster.delete_markers()
        await self._cluster.restart_nodes(*node_ids)

    async def restart_nodes_in_turn(self) -> None:
        for node in self._cluster.nodes:
            await self._cluster.drain_node(node.node_id)
            await self._cluster.restart_nodes(node.node_id)

    async def cut_one_link(self) -> None:
        links = [self._random.choice(self._links)]
        await self._cluster.change_links(links, "--cut", *self._random.choice([[], ["--one-way"]]))
        await asyncio.sleep(3)
        await self._cluster.change_links(links, "--restore")

    async def lose_packets(self) -> None:
        await self._cluster.change_links(self._links, "--loss-percent=2", "--jitter-ms=4")
        await asyncio.sleep(4)
        await self._cluster.change_links(self._links, "--restore")

    def _choose_minority(self) -> list[str]:
        return [f"{name}0" for name in self._random.sample(self._regions, self._write_quorum - 1)]

    def _flip_bytes(self, file: Path) -> None:
        content = bytearray(file.read_bytes())
        used_size = len(content.rstrip(b"\0"))
        for offset in self._random.sample(range(used_size), min(used_size, 3)):
            content[offset] ^= 0xFF
        file.write_bytes(content)

"""Phases that add sudden traffic to the steady workload."""

import asyncio
import time

from recorder import Command, Recorder, Route
from workload import HOT_KEYS, ITEM_KEYS

FLASH_SALE_WRITES_PER_S = 5000
FLASH_SALE_DURATION_S = 2
FOLLOWED_KEY_COUNT = 600
# Marks the reads that follow a burst.
FOLLOWER_DEADLINE_MS = 1001


class Bursts:
    def __init__(self, recorder: Recorder) -> None:
        self._recorder = recorder
        nodes = [node for node in recorder.nodes if node.shard == 0]
        self._routes = [Route(node.region, node) for node in nodes]

    async def run_flash_sale(self) -> None:
        start_s = time.monotonic()
        for index in range(FLASH_SALE_WRITES_PER_S * FLASH_SALE_DURATION_S):
            if index % 10 == 0:
                await asyncio.sleep(start_s + index / FLASH_SALE_WRITES_PER_S - time.monotonic())
            route = self._routes[index % len(self._routes)]
            self._recorder.submit_command(route, Command("CSET", HOT_KEYS[:1]))

    async def follow_cold_keys(self) -> None:
        """Writes cold keys in region a at once, and reads each in c upon its acknowledgement."""

        async def follow_key(key: str) -> None:
            await self._recorder.submit_command(self._routes[0], Command("CSET", [key]))
            read = Command("CGET", [key], deadline_ms=FOLLOWER_DEADLINE_MS)
            await self._recorder.submit_command(self._routes[2], read)

        keys = [key for key in ITEM_KEYS if self._recorder.get_shard(key) == 0]
        tasks = []
        for index, key in enumerate(keys[-FOLLOWED_KEY_COUNT:]):
            tasks.append(asyncio.create_task(follow_key(key)))
            if index % 20 == 0:
                await asyncio.sleep(0.001)
        await asyncio.wait(tasks, timeout=5)

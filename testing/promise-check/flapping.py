"""The phase in which a region's links flap, and a burst of writes falls into an outage."""

import asyncio
import itertools
import time

from bursts import FOLLOWER_DEADLINE_MS
from cluster import Cluster
from recorder import Command, Recorder, Route
from workload import ITEM_KEYS, Signals

# A burst has twice the stale reads that a window allows at this confidence.
CONFIDENCE = 0.99
BURST_KEY_COUNT = 2000
KEYS_PER_COMMAND = 100
CALIBRATION_READ_COUNT = 200_000
# The number of outages before a burst, and the seconds of each outage and of the service after it.
FLAP_PATTERNS = ((1, 2, 0.5), (8, 0.2, 0.1), (1, 0.05, 1))
LAST_OUTAGE_S = 0.3


class FlappingLinks:
    """Region a writes and region c reads, on shard 0, and at read replicas if there are any."""

    def __init__(self, cluster: Cluster, recorder: Recorder, signals: Signals) -> None:
        self._cluster = cluster
        self._recorder = recorder
        self._signals = signals
        self._routes = {n.region: Route(n.region, n) for n in cluster.nodes if n.shard == 0}
        keys = [key for key in ITEM_KEYS if recorder.get_shard(key) == 0][-BURST_KEY_COUNT:]
        starts = range(0, len(keys), KEYS_PER_COMMAND)
        self._key_groups = [keys[start : start + KEYS_PER_COMMAND] for start in starts]

    async def follow_bursts_behind_flapping_links(self) -> None:
        """Suspends the workload at first, since its followers keep the estimator cautious."""
        self._signals.suspend.set()
        try:
            for _ in range(CALIBRATION_READ_COUNT // BURST_KEY_COUNT):
                await asyncio.gather(*map(self._read_keys, self._key_groups))
            for outage_count, outage_s, service_s in FLAP_PATTERNS:
                for _ in range(outage_count):
                    await self._read_during_link_state(is_cut=True, duration_s=outage_s)
                    await self._read_during_link_state(is_cut=False, duration_s=service_s)
                await self._follow_burst_during_outage()
                self._signals.suspend.clear()
        finally:
            self._signals.suspend.clear()

    async def _read_during_link_state(self, is_cut: bool, duration_s: float) -> None:
        await self._cluster.set_incoming_links_cut("c", is_cut)
        end_s = time.monotonic() + duration_s
        for key in itertools.cycle(self._key_groups[0]):
            if time.monotonic() >= end_s:
                return
            self._read_keys([key])
            await asyncio.sleep(0.01)

    async def _follow_burst_during_outage(self) -> None:
        await self._cluster.set_incoming_links_cut("c", True)
        followers = asyncio.gather(*map(self._follow_write, self._key_groups))
        await asyncio.sleep(LAST_OUTAGE_S)
        await self._cluster.set_incoming_links_cut("c", False)
        await followers

    async def _follow_write(self, keys: list[str]) -> None:
        await self._recorder.submit_command(self._routes["a"], Command("CMSET", keys))
        await self._read_keys(keys, FOLLOWER_DEADLINE_MS)

    def _read_keys(self, keys: list[str], deadline_ms: int | None = None) -> asyncio.Future:
        command = Command("CMGET", keys, confidence=CONFIDENCE, deadline_ms=deadline_ms)
        return self._recorder.submit_command(self._routes["c"], command)

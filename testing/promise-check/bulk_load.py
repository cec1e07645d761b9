"""A load that is fast enough to be stored as sorted files. It runs in its own process."""

import asyncio
import itertools
import random
import re

from cluster import Cluster
from recorder import Command, Node, Recorder, Route
from records import OK
from workload import BULK_DEADLINE_MS, ITEM_KEYS, ITEM_WEIGHTS, Signals, repeat_action

# The volume overwrites few keys, so that scans and the final reads stay short.
FILLER_KEYS = [f"filler:{index}" for index in range(256)]
FILLER_ROW_COUNT = 12
FILLER_PADDING_SIZE = 20_000
CLIENT_COUNT = 48
# Limits the load to 58 MB/s.
MINIMUM_INTERVAL_S = 0.2
# A snapshot's files have another suffix.
INGESTION_PATTERN = re.compile(rb"^.*External SST file \S+\.sorted was ingested.*$", re.MULTILINE)


class BulkLoad:
    def __init__(self, name: str, nodes: list[Node], seed: str, signals: Signals) -> None:
        self.recorder = Recorder(name, nodes)
        self._routes = [Route(node.region, node) for node in nodes]
        self._random = random.Random(f"{seed}:{name}")
        self._signals = signals
        self._serial_numbers = itertools.count()

    async def run_clients(self) -> None:
        await asyncio.gather(*(self._run_client() for _ in range(CLIENT_COUNT)))
        await self.recorder.finish_requests(timeout_s=5)

    async def _run_client(self) -> None:
        await asyncio.sleep(self._random.uniform(0, MINIMUM_INTERVAL_S))
        await repeat_action(self._signals, MINIMUM_INTERVAL_S, self._follow_rows)

    async def _follow_rows(self) -> None:
        """Writes filler, two keys that others read and write, and one that is written only once."""
        fillers = self._random.choices(FILLER_KEYS, k=FILLER_ROW_COUNT)
        keys = self._random.choices(ITEM_KEYS, cum_weights=ITEM_WEIGHTS, k=2)
        keys.append(f"once:{self._routes[0].client_region}:bulk{next(self._serial_numbers)}")
        command = Command(
            "CMSET",
            self._random.sample([*fillers, *keys], len(fillers) + len(keys)),
            padding_sizes=dict.fromkeys(fillers, FILLER_PADDING_SIZE),
            deadline_ms=BULK_DEADLINE_MS,
            has_clock=self._random.random() < 0.3,
            is_bulk=True,
        )
        future = self.recorder.submit_command(self._random.choice(self._routes), command)
        # A paused node must not collect all clients, which would stop the load on the others.
        await asyncio.wait([future], timeout=2)
        if future.done() and future.result().outcome == OK:
            read = Command("CMGET", [*keys, fillers[0]], confidence=self._random.choice([None, 1]))
            self.recorder.submit_command(self._random.choice(self._routes), read)


class SortedFileCounter:
    """Finds ingested files in RocksDB's logs. It remembers them, since faults erase the logs."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._log_lines: set[bytes] = set()

    def count_files(self) -> int:
        for node in self._cluster.nodes:
            for file in self._cluster.get_data_directory(node.node_id).glob("rows/LOG*"):
                self._log_lines.update(INGESTION_PATTERN.findall(file.read_bytes()))
        return len(self._log_lines)

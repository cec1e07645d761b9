#!/usr/bin/env python3
"""Times one node's MERGETOPOLOGY for each kind of change. See journal/three-hundred-shards.md.

Usage: topology-changes.py CURRANT_SCRIPT DIRECTORY SHARD_COUNT...

Each shard has three voters and three read replicas on loopback addresses, and only the first voter
runs, on port 7400. DIRECTORY must not exist. Prints the median time to the reply, in milliseconds.
"""

import json
import socket
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

Json = dict[str, Any]

REGIONS = ("a", "b", "c")
READING_REGION = "d"
PORT = 7400
WARM_UP_ROUND_COUNT = 8
MEASURED_ROUND_COUNT = 7
START_TIMEOUT_SECONDS = 120


def format_host(group_index: int, shard_index: int) -> str:
    return f"127.{group_index + 1}.{shard_index // 250}.{shard_index % 250 + 1}"


def create_read_replica(region: str, group_index: int, shard_index: int, version: int) -> Json:
    host = format_host(group_index, shard_index)
    return {
        "id": f"{region}{shard_index}-r1.v{version}",
        "region": region,
        "shard": shard_index,
        "copy_index": 1,
        "addresses": {region: f"{host}:{PORT}"},
        "peer_addresses": {region: f"{host}:{PORT + 1}"},
        "joined_version": version,
    }


def configure_cluster(script: str, directory: Path, shard_count: int) -> Json:
    command = [script, "cluster", "configure", "--no-tls", "--set", "cache_size_mb=64"]
    command += ["--output-dir", str(directory), "--data-root", str(directory / "data")]
    for index, region in enumerate(REGIONS):
        hosts = ",".join(format_host(index, shard) for shard in range(shard_count))
        command += ["--region", f"{region}={hosts}"]
    subprocess.run(command, check=True, capture_output=True)

    topology_file = directory / "topology.json"
    topology: Json = json.loads(topology_file.read_text())
    topology["read_replicas"] = [
        create_read_replica(region, len(REGIONS) + index, shard, 0)
        for index, region in enumerate(REGIONS)
        for shard in range(shard_count)
    ]
    topology_file.write_text(json.dumps(topology))
    return topology


def connect_to_node() -> socket.socket:
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while True:
        try:
            return socket.create_connection((format_host(0, 0), PORT))
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


class TopologyChanger:
    """Changes `topology`, sends it to the node, and continues with the node's reply."""

    def __init__(self, connection: socket.socket, topology: Json) -> None:
        self.stream = connection.makefile("rwb")
        self.topology = topology
        self.shard_count = len(topology["shards"])
        self.moving_slots = {
            shard: topology["shards"][shard]["slots"][0][1]
            for shard in range(2, self.shard_count - 1, 2)
        }
        self.samples_millis: dict[str, list[float]] = defaultdict(list)

    def send_command(self, name: str, argument: str) -> bytes:
        self.stream.write(f"*2\r\n${len(name)}\r\n{name}\r\n".encode())
        self.stream.write(f"${len(argument)}\r\n{argument}\r\n".encode())
        self.stream.flush()
        line = self.stream.readline()
        if line.startswith(b"$"):
            return self.stream.read(int(line[1:]) + 2)
        if not line.startswith(b"+"):
            raise RuntimeError(f"the reply to {name} is {line!r}")
        return line

    def merge_topology(self, label: str) -> None:
        text = json.dumps(self.topology)
        start_seconds = time.perf_counter()
        reply = self.send_command("MERGETOPOLOGY", text)
        self.samples_millis[label].append((time.perf_counter() - start_seconds) * 1000)
        merged = json.loads(reply)
        if merged["topology_version"] != self.topology["topology_version"]:
            raise RuntimeError(f"the node did not adopt the change '{label}'")
        self.topology = merged

    def raise_version(self, increment: int = 1) -> int:
        self.topology["topology_version"] += increment
        return int(self.topology["topology_version"])

    def replace_voter(self) -> None:
        version = self.raise_version()
        self.topology["nodes"][-1].update(id=f"replacement.v{version}", joined_version=version)
        self.merge_topology("replace a voter")

    def add_and_remove_reading_region(self) -> None:
        version = self.raise_version()
        self.topology["reading_regions"] = [READING_REGION]
        self.topology["read_replicas"] = [
            node for node in self.topology["read_replicas"] if node["region"] != READING_REGION
        ] + [
            create_read_replica(READING_REGION, 2 * len(REGIONS), shard, version)
            for shard in range(self.shard_count)
        ]
        self.merge_topology("add a reading region")

        version = self.raise_version()
        for node in self.topology["read_replicas"]:
            if node["region"] == READING_REGION:
                node["removed_version"] = version
        self.merge_topology("remove it")

    def move_slots(self, step: int) -> None:
        """Moves one slot within each pair of shards but the first, and back in even steps."""
        state = self.topology.setdefault("resharding", {"ballot": 1, "moved_ranges": []})
        state["applied_step"] = step
        state["active_moves"] = [
            {
                "slots": [[slot, slot]],
                "source": shard + 1 - step % 2,
                "destination": shard + step % 2,
            }
            for shard, slot in self.moving_slots.items()
        ]
        self.raise_version()
        self.merge_topology("start a move per pair of shards")

        # The node derives the slot map from the moves that are no longer active.
        self.topology["resharding"]["active_moves"] = []
        self.raise_version(len(self.moving_slots))
        self.merge_topology("complete them")


def measure_changes(script: str, directory: Path, shard_count: int) -> None:
    topology = configure_cluster(script, directory, shard_count)
    with (directory / "node.log").open("w") as log_file:
        command = [script, "server", "--config", str(directory / "a0.conf")]
        process = subprocess.Popen(command, stdout=log_file, stderr=log_file)
    try:
        with connect_to_node() as connection:
            changer = TopologyChanger(connection, topology)
            changer.send_command("AUTH", (directory / "admin.password").read_text().strip())
            for step in range(1, WARM_UP_ROUND_COUNT + MEASURED_ROUND_COUNT + 1):
                changer.merge_topology("no change")
                changer.replace_voter()
                changer.add_and_remove_reading_region()
                changer.move_slots(step)
    finally:
        process.kill()
        process.wait()

    for label, samples in changer.samples_millis.items():
        print(f"{shard_count}\t{label}\t{statistics.median(samples[WARM_UP_ROUND_COUNT:]):.1f}")


if __name__ == "__main__":
    for count in sys.argv[3:]:
        measure_changes(sys.argv[1], Path(sys.argv[2]).resolve() / count, int(count))

"""A cluster from `cluster configure`, without emulated links, in which one node is replaced."""

import asyncio
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from cluster import LAUNCHER, LAUNCHER_ENVIRONMENT, Cluster, run_launcher, wait_for_exit
from recorder import Node
from records import Interval

OLD_NODE_ID = "c0"
NEW_NODE_ID = "c0.v2"
PORTS_PER_NODE = 2
ALL_SLOTS = [[0, 16383]]


class ConfiguredCluster(Cluster):
    """One shard. Clients send to the old and the new node throughout the run."""

    def __init__(self, directory: Path, regions: str, base_port: int) -> None:
        super().__init__(directory, regions)
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        for index, node_id in enumerate([*(f"{region}0" for region in regions), NEW_NODE_ID]):
            address = f"127.0.0.1:{base_port + PORTS_PER_NODE * index}"
            addresses = dict.fromkeys(regions, address)
            self.nodes.append(Node(node_id, node_id[0], 0, ALL_SLOTS, addresses))

    async def start_cluster(self, settings: list[str], *options: str) -> None:
        """Ignores `options`, and removes the passwords, which loopback does not need."""
        initial_nodes = self.nodes[:-1]
        await run_launcher(
            "cluster",
            "configure",
            "--no-tls",
            f"--output-dir={self.directory}",
            *(f"--region={node.region}={node.addresses['a']}" for node in initial_nodes),
            *self._build_setting_options(settings),
        )
        for file in self.directory.glob("*.password"):
            file.unlink()
        for file in self.directory.glob("*.conf"):
            lines = file.read_text().splitlines(keepends=True)
            file.write_text("".join(line for line in lines if "password_file" not in line))
        self._down_since_ns = {node.node_id: time.monotonic_ns() for node in self.nodes}
        await asyncio.gather(
            self.restart_nodes(*(node.node_id for node in initial_nodes)),
            run_launcher("cluster", "init", f"--topology={self.directory / 'topology.json'}"),
        )

    async def stop_cluster(self) -> None:
        for process in self._processes.values():
            process.kill()
            process.wait()
        shutil.rmtree(self.marker_directory)

    async def replace_paused_node(self) -> None:
        """The old node wakes afterwards with requests in its sockets, and has to exit."""
        self.pause_node(OLD_NODE_ID)
        pause_ns = self._down_since_ns.pop(OLD_NODE_ID)
        self.timeline.unresponsive.append(Interval(OLD_NODE_ID, pause_ns, sys.maxsize))
        await run_launcher(
            "cluster",
            "replace-node",
            OLD_NODE_ID,
            f"--host={self.nodes[-1].addresses['a']}",
            f"--topology={self.directory / 'topology.json'}",
        )
        await self.restart_nodes(NEW_NODE_ID)
        self.timeline.not_serving.append(Interval(OLD_NODE_ID, pause_ns, time.monotonic_ns()))
        await asyncio.sleep(2)
        old_pid = self._processes[OLD_NODE_ID].pid
        os.kill(old_pid, signal.SIGCONT)
        await wait_for_exit([old_pid])
        self.nodes = [node for node in self.nodes if node.node_id != OLD_NODE_ID]

    async def erase_original_nodes(self) -> None:
        """One at a time, so the new node votes for every write, and is a donor of every row."""
        for node in self.nodes[:-1]:
            await self.kill_nodes(node.node_id)
            shutil.rmtree(self.directory / "data" / node.node_id)
            await self.restart_nodes(node.node_id)

    async def spawn_node(self, node_id: str) -> None:
        with (self.directory / f"{node_id}.log").open("ab") as log:
            self._processes[node_id] = subprocess.Popen(
                [LAUNCHER, "server", f"--config={self.directory / node_id}.conf"],
                stdout=log,
                stderr=subprocess.STDOUT,
                env=LAUNCHER_ENVIRONMENT,
            )

    def _read_nodes(self) -> dict[str, Any]:
        return {node_id: {"pid": process.pid} for node_id, process in self._processes.items()}

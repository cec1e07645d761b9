"""Controls a local cluster through `./currant cluster` and signals, and records a timeline."""

import asyncio
import contextlib
import json
import os
import re
import shutil
import signal
import tempfile
import time
from collections.abc import Awaitable, Callable
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from connection import call_once
from recorder import Node, Route
from records import Interval, Timeline
from resp import ErrorReply

LAUNCHER = Path(__file__).resolve().parents[2] / "currant"
LAUNCHER_ENVIRONMENT = {"CURRANT_NODE_JAVA_OPTIONS": "-Xms512m -Xmx512m", **os.environ}
RECOVERY_TIMEOUT_S = 60
EMULATOR_PORT_OFFSET = 999
# From docs/deployment.md: a node keeps serving for this long after SIGTERM.
DRAIN_DELAY_NS = 1_500_000_000
SECRET_FILE_NAMES = {
    "tls_ca_file": "ca.crt",
    "tls_key_file": "ca.key",
    "read_only_password_file": "read-only.password",
    "client_password_file": "client.password",
    "admin_password_file": "admin.password",
}


class ClusterError(Exception):
    """A cluster command failed, or a node did not recover."""


async def wait_until(description: str, predicate: Callable[[], Awaitable[bool]]) -> None:
    deadline_s = time.monotonic() + RECOVERY_TIMEOUT_S
    while not await predicate():
        if time.monotonic() > deadline_s:
            raise ClusterError(f"timeout of {RECOVERY_TIMEOUT_S} s waiting until {description}")
        await asyncio.sleep(0.03)


async def run_launcher(*arguments: str, launcher: Path = LAUNCHER) -> str:
    """Runs `./currant` and returns its output. Cancelling the call kills the process."""
    process = await asyncio.create_subprocess_exec(
        launcher,
        *arguments,
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.STDOUT,
        env=LAUNCHER_ENVIRONMENT,
    )
    try:
        output, _ = await process.communicate()
    except asyncio.CancelledError:
        process.kill()
        await process.wait()
        raise
    if process.returncode != 0:
        raise ClusterError(f"{' '.join(arguments)} failed: {output.decode()}")
    return output.decode()


class Cluster:
    def __init__(self, directory: Path, regions: str) -> None:
        self.directory = directory
        # In memory, like the default: a marker is memory-mapped, and a busy disk would stall it.
        self.marker_directory = Path(tempfile.mkdtemp(prefix="currant-markers-", dir="/dev/shm"))
        self.timeline = Timeline(regions, write_quorum=len(regions) // 2 + 1)
        self.nodes: list[Node] = []
        # The release that starts the cluster, and each node that is not in `upgraded_node_ids`.
        self.initial_launcher = LAUNCHER
        self.upgraded_node_ids: set[str] = set()
        self._secrets_directory: Path | None = None
        self._down_since_ns: dict[str, int] = {}
        self._cut_since_ns: dict[str, int] = {}

    async def run_command(self, *arguments: str, launcher: Path | None = None) -> str:
        return await run_launcher(
            "cluster",
            *arguments,
            f"--dir={self.directory}",
            launcher=launcher or self.initial_launcher,
        )

    async def create_secrets(self) -> list[str]:
        """Returns the settings that require TLS and a password of clients."""
        directory = self._secrets_directory = self.directory.with_name("secrets")
        await run_launcher("cluster", "secrets", f"--output-dir={directory}")
        return [f"{setting}={directory / name}" for setting, name in SECRET_FILE_NAMES.items()]

    async def start_cluster(self, settings: list[str], *options: str) -> None:
        await self.run_command("start", *options, *self._build_setting_options(settings))
        self.nodes = self.list_current_nodes()

    def list_current_nodes(self) -> list[Node]:
        """Unlike `nodes`, includes those that a phase has added."""
        fields = ("id", "region", "shard", "slots", "addresses")
        return [
            Node(*(node[name] for name in fields), self._secrets_directory)
            for node in self._read_nodes().values()
        ]

    async def stop_cluster(self) -> None:
        try:
            await self.run_command("stop")
        finally:
            shutil.rmtree(self.marker_directory)

    def get_data_directory(self, node_id: str) -> Path:
        return Path(self._read_nodes()[node_id]["data_directory"])

    async def call_node(self, node_id: str, *arguments: str) -> Any:
        nodes_by_id = {node.node_id: node for node in self.nodes}
        if node_id not in nodes_by_id:
            nodes_by_id = {node.node_id: node for node in self.list_current_nodes()}
        node = nodes_by_id[node_id]
        return await call_once(Route(node.region, node).get_endpoint(), list(arguments))

    async def read_info(self, node_id: str) -> dict[str, str]:
        """Returns no fields if the node does not reply."""
        reply = await self.call_node(node_id, "INFO")
        lines = reply.decode().splitlines() if isinstance(reply, bytes) else []
        return dict(line.split(":", 1) for line in lines if ":" in line)

    def read_log(self, node_id: str) -> str:
        return Path(self._read_nodes()[node_id]["log_file"]).read_text()

    def log_event(self, description: str) -> None:
        """Relates the recording's clock to that of the node logs."""
        with (self.directory / "events.txt").open("a") as file:
            print(datetime.now(UTC).isoformat(), time.monotonic_ns(), description, file=file)

    def count_repaired_rows(self) -> int:
        return sum(map(int, re.findall(r"Repairing (\d+) rows", self._read_all_logs())))

    def list_logged_exceptions(self) -> list[str]:
        """Leaves out I/O errors, which the faults cause."""
        pattern = r"^java\.(?:lang|util)\.\w+(?:Exception|Error).*(?:\n\tat .*){0,4}"
        return re.findall(pattern, self._read_all_logs(), re.MULTILINE)

    def _read_all_logs(self) -> str:
        return "".join(file.read_text() for file in self.directory.glob("*/*.log"))

    def record_start_of_outage(self, node_id: str) -> None:
        self.log_event(f"  outage of {node_id}")
        self._down_since_ns.setdefault(node_id, time.monotonic_ns())

    def forget_outage(self, node_id: str) -> None:
        self._down_since_ns.pop(node_id, None)

    async def recreate_read_replica(self, node_id: str) -> None:
        self.record_start_of_outage(node_id)
        await self.run_command("remove-read-replica", node_id)
        removal = Interval(node_id, self._down_since_ns[node_id], time.monotonic_ns())
        self.timeline.redirections.append(removal)
        await self.run_command("add-read-replica", node_id.split("-")[0])
        await self.wait_until_serving(node_id)

    def pause_node(self, node_id: str) -> None:
        self.record_start_of_outage(node_id)
        os.kill(self._read_nodes()[node_id]["pid"], signal.SIGSTOP)

    async def resume_node(self, node_id: str) -> None:
        os.kill(self._read_nodes()[node_id]["pid"], signal.SIGCONT)
        await self.wait_until_serving(node_id)
        self.timeline.pauses.append(
            next(item for item in reversed(self.timeline.unresponsive) if item.name == node_id)
        )

    async def kill_nodes(self, *node_ids: str) -> None:
        pids = [self._read_nodes()[node_id]["pid"] for node_id in node_ids]
        for node_id, pid in zip(node_ids, pids):
            self.record_start_of_outage(node_id)
            os.kill(pid, signal.SIGKILL)
        await wait_for_exit(pids)

    async def copy_disks(self, *node_ids: str) -> None:
        """Kills the nodes, copies their data for `restore_disks`, and restarts them."""
        await self.kill_nodes(*node_ids)
        for directory in map(self.get_data_directory, node_ids):
            await asyncio.to_thread(shutil.copytree, directory, directory.with_name("backup"))
        await self.restart_nodes(*node_ids)

    async def restore_disks(self, *node_ids: str) -> None:
        """Kills the nodes, and leaves them dead."""
        await self.kill_nodes(*node_ids)
        for directory in map(self.get_data_directory, node_ids):
            shutil.rmtree(directory)
            directory.with_name("backup").rename(directory)

    def delete_markers(self) -> None:
        for marker in self.marker_directory.iterdir():
            marker.unlink()

    async def drain_node(self, node_id: str) -> None:
        pid = self._read_nodes()[node_id]["pid"]
        self._down_since_ns.setdefault(node_id, time.monotonic_ns() + DRAIN_DELAY_NS)
        start_ns = time.monotonic_ns()
        os.kill(pid, signal.SIGTERM)
        await wait_for_exit([pid])
        if self._read_state().get("read_replicas"):
            self.timeline.redirections.append(Interval(node_id, start_ns, time.monotonic_ns()))

    async def restart_nodes(self, *node_ids: str) -> None:
        """Spawns the nodes, and returns when all of them serve."""

        async def restart_node(node_id: str) -> None:
            await self.spawn_node(node_id)
            await self.wait_until_serving(node_id)

        await asyncio.gather(*map(restart_node, node_ids))

    async def change_links(self, links: list[str], *options: str) -> None:
        """Applies `options` to each link, which is named by its two regions in order."""

        async def change_link(link: str) -> None:
            if "--cut" in options:
                self._cut_since_ns[link] = time.monotonic_ns()
            await self.run_command("link", link[0], link[1], *options)
            if "--restore" in options and link in self._cut_since_ns:
                self._record_end_of_cut(link)

        await asyncio.gather(*map(change_link, links))

    async def set_incoming_links_cut(self, region: str, is_cut: bool) -> None:
        """Calls the link emulator directly, since `cluster link` takes too long to time a burst."""
        links = [link for link in await self._call_emulator([]) if link["destination"] == region]
        for link in links:
            link["settings"]["cut"] = is_cut
            self._cut_since_ns.setdefault(link["source"] + region, time.monotonic_ns())
        await self._call_emulator(links)
        if not is_cut:
            for link in links:
                self._record_end_of_cut(link["source"] + region)

    async def _call_emulator(self, changed_links: list[Any]) -> list[Any]:
        """Returns the settings of all links."""
        state = self._read_state()
        port = state["spec"]["base_port"] + EMULATOR_PORT_OFFSET
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        request = {"cluster_id": state["cluster_id"], "links": changed_links}
        with contextlib.closing(writer):
            writer.write(json.dumps(request).encode())
            writer.write_eof()
            return json.loads(await reader.read())["links"]

    def _record_end_of_cut(self, link: str) -> None:
        start_ns = self._cut_since_ns.pop(link)
        self.timeline.cuts.append(Interval(link, start_ns, time.monotonic_ns()))

    def _build_setting_options(self, settings: list[str]) -> list[str]:
        defaults = ["io_threads=2", "cache_size_mb=64", f"marker_directory={self.marker_directory}"]
        by_name = {item.split("=")[0]: f"--set={item}" for item in [*defaults, *settings]}
        return list(by_name.values())

    async def spawn_node(self, node_id: str) -> None:
        launcher = LAUNCHER if node_id in self.upgraded_node_ids else None
        await self.run_command("start-node", node_id, launcher=launcher)

    async def wait_until_dead(self, node_id: str) -> None:
        await wait_for_exit([self._read_nodes()[node_id]["pid"]])

    async def wait_until_serving(self, node_id: str) -> None:
        start_ns = self._down_since_ns.pop(node_id)
        pid = self._read_nodes()[node_id]["pid"]

        async def get_state() -> str:
            if not is_process_running(pid):
                raise ClusterError(f"node {node_id} exited")
            reply = await self.call_node(node_id, "PING")
            return reply.get_code() if isinstance(reply, ErrorReply) else str(reply)

        async def is_responsive() -> bool:
            return await get_state() in ("PONG", "LOADING")

        async def is_serving() -> bool:
            return await get_state() == "PONG"

        await wait_until(f"node {node_id} replies to PING", is_responsive)
        self.timeline.unresponsive.append(Interval(node_id, start_ns, time.monotonic_ns()))
        await wait_until(f"node {node_id} serves", is_serving)
        self.timeline.not_serving.append(Interval(node_id, start_ns, time.monotonic_ns()))

    def _read_state(self) -> dict[str, Any]:
        return json.loads((self.directory / "cluster.json").read_text())

    def _read_nodes(self) -> dict[str, Any]:
        state = self._read_state()
        return {node["id"]: node for node in [*state["nodes"], *state.get("read_replicas", [])]}


async def wait_for_exit(pids: list[int]) -> None:
    async def have_exited() -> bool:
        return not any(is_process_running(pid) for pid in pids)

    await wait_until(f"processes {pids} have exited", have_exited)


def is_process_running(pid: int) -> bool:
    """A zombie counts as exited once its other threads, which hold its files, are gone."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return False
    return not ("State:\tZ" in status and "Threads:\t1\n" in status)

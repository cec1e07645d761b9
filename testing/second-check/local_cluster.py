"""Controls a local cluster through `currant cluster` and signals."""
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any, Callable

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "reproductions"))
from harness import Connection, ErrorReply  # noqa: E402

Node = dict[str, Any]
USERS = """catalog read-write keys=reg:* keys=lin:* keys=hash:* keys=once:* keys=lock:* keys=count:* keys=fields:* \
keys=sequence:* keys=ttl:*
pages read-only
denied read-write keys=other:* read_keys=reg:*
"""


def wait_until(condition: Callable[[], Any], description: str, timeout_seconds: float = 180) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description} after {timeout_seconds} s")
        time.sleep(0.3)


class LocalCluster:
    def __init__(self, launcher: Path, run_directory: Path) -> None:
        self.launcher, self.run_directory = launcher, run_directory
        self.directory = run_directory / "cluster"

    def start_cluster(self, options: list[str]) -> None:
        secrets = self.run_directory / "secrets"
        secrets.mkdir(mode=0o700)
        (secrets / "users.conf").write_text(USERS)
        subprocess.run([self.launcher, "cluster", "secrets", "--output-dir", secrets], check=True, capture_output=True)
        settings = [f"client_password_file={secrets}/client.password", f"users_file={secrets}/users.conf",
                    f"marker_directory={secrets}", "cache_size_mb=64", "io_threads=2"]
        self.run_command("start", *options, *(f"--set={setting}" for setting in settings))
        self.publish_nodes()

    def create_command(self, *arguments: object) -> list[str]:
        return [str(self.launcher), "cluster", *map(str, arguments), "--dir", str(self.directory)]

    def run_command(self, *arguments: object) -> None:
        subprocess.run(self.create_command(*arguments), check=True, stdout=subprocess.DEVNULL)

    def list_nodes(self, voters_only: bool = False) -> list[Node]:
        state = json.loads((self.directory / "cluster.json").read_text())
        return state["nodes"] + ([] if voters_only else state["read_replicas"])

    def publish_nodes(self) -> None:
        """Writes nodes.txt for the recorders."""
        temporary_file = self.run_directory / "nodes.tmp"
        temporary_file.write_text("".join(f"{node['id']} {node['region']} {get_port(node)}\n" for node in self.list_nodes()))
        temporary_file.rename(self.run_directory / "nodes.txt")

    def connect_node(self, node: Node, user: str = "default", timeout_seconds: float = 3) -> Connection:
        password_file = self.run_directory / "secrets" / f"{'client' if user == 'default' else user}.password"
        connection = Connection(get_port(node), timeout_seconds)
        reply = connection.execute_command("AUTH", user, password_file.read_text().strip())
        if isinstance(reply, ErrorReply):
            raise ConnectionError(f"AUTH at {node['id']} returned {reply}")
        return connection

    def connect_any_node(self, user: str = "default") -> Connection:
        return self.connect_node(random.choice(self.list_nodes()), user)

    def is_serving(self, node: Node) -> bool:
        try:
            connection = self.connect_node(node)
            reply = connection.execute_command("HEALTH")
            connection.close_socket()
            return reply.startswith("READY")
        except OSError:
            return False

    def wait_for_serving(self, nodes: list[Node]) -> None:
        for node in nodes:
            wait_until(lambda: self.is_serving(node), f"{node['id']} is not serving")

    def signal_node(self, node: Node, signal_number: int) -> int:
        """Returns the pid, after checking that it belongs to this cluster."""
        pid = next(each["pid"] for each in self.list_nodes() if each["id"] == node["id"])
        if str(self.directory) not in Path(f"/proc/{pid}/cmdline").read_text():
            raise ProcessLookupError(f"{node['id']} (pid {pid}) has exited by itself")
        os.kill(pid, signal_number)
        return pid

    def stop_node(self, node: Node, signal_number: int = signal.SIGKILL) -> None:
        pid = self.signal_node(node, signal_number)
        wait_until(lambda: not is_running(pid), f"{node['id']} is still running")

    def start_node(self, node: Node) -> None:
        self.run_command("start-node", node["id"])

    def replace_disk(self, node: Node, source_directory: Path | None) -> None:
        shutil.rmtree(node["data_directory"])
        if source_directory:
            source_directory.rename(node["data_directory"])


def get_port(node: Node) -> int:
    return int(node["addresses"][node["region"]].split(":")[1])


def is_running(pid: int) -> bool:
    try:
        return len(os.listdir(f"/proc/{pid}/task")) > 1
    except FileNotFoundError:
        return False

"""Faults within the assumptions of docs/guarantees.md. Each method returns once its fault has ended."""
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path

from local_cluster import LocalCluster, Node

ROUND_TRIPS_MS = {("a", "b"): 12, ("a", "c"): 70, ("b", "c"): 62}


class Faults:
    def __init__(self, cluster: LocalCluster, recorders: list[subprocess.Popen], seed: int) -> None:
        self.cluster, self.recorders, self.random = cluster, recorders, random.Random(seed)

    def draw_node(self, voters_only: bool = False) -> Node:
        """Spares shard 2, whose nodes a reshard starts and stops."""
        node = self.random.choice([node for node in self.cluster.list_nodes(voters_only) if node["shard"] < 2])
        print("  node", node["id"], flush=True)
        return node

    def sleep_between(self, min_seconds: float, max_seconds: float) -> None:
        time.sleep(self.random.uniform(min_seconds, max_seconds))

    def start_nodes(self, nodes: list[Node]) -> None:
        for node in nodes:
            self.cluster.start_node(node)
        self.cluster.wait_for_serving(nodes)

    def set_isolation(self, region: str, is_isolated: bool) -> None:
        for other_region in sorted(set("abc") - {region}):
            self.cluster.run_command("link", region, other_region, "--cut" if is_isolated else "--restore")

    def kill_voter(self) -> None:
        node = self.draw_node(voters_only=True)
        self.cluster.stop_node(node)
        self.sleep_between(0, 3)
        self.start_nodes([node])

    def terminate_node(self) -> None:
        node = self.draw_node()
        self.cluster.stop_node(node, signal.SIGTERM)
        self.start_nodes([node])

    def kill_shard(self) -> None:
        shard = self.draw_node()["shard"]
        nodes = [node for node in self.cluster.list_nodes(voters_only=True) if node["shard"] == shard]
        for node in nodes:
            self.cluster.signal_node(node, signal.SIGSTOP)
        for node in nodes:
            self.cluster.stop_node(node)
        self.start_nodes(nodes)

    def pause_node(self, node: Node, seconds: float) -> None:
        self.cluster.signal_node(node, signal.SIGSTOP)
        time.sleep(seconds)
        self.cluster.signal_node(node, signal.SIGCONT)

    def pause_voter(self) -> None:
        self.pause_node(self.draw_node(voters_only=True), 8)

    def pause_nodes_briefly(self) -> None:
        for _ in range(8):
            self.pause_node(self.draw_node(), self.random.choice([0.03, 0.1, 0.3, 0.7, 1.5]))
            self.sleep_between(0.05, 0.8)

    def pause_client(self) -> None:
        for seconds in (0.05, 0.4, 2):
            self.recorders[0].send_signal(signal.SIGSTOP)
            time.sleep(seconds)
            self.recorders[0].send_signal(signal.SIGCONT)
            time.sleep(0.7)

    def isolate_region(self) -> None:
        region = self.draw_node()["region"]
        self.set_isolation(region, True)
        self.sleep_between(3, 7)
        self.set_isolation(region, False)

    def restart_isolated_voter(self) -> None:
        node = self.draw_node(voters_only=True)
        self.set_isolation(node["region"], True)
        time.sleep(2)
        self.cluster.stop_node(node)
        self.cluster.start_node(node)
        time.sleep(10)
        self.set_isolation(node["region"], False)
        self.cluster.wait_for_serving([node])

    def cut_link(self) -> None:
        regions = self.random.sample("abc", 2)
        self.cluster.run_command("link", *regions, "--cut", *self.random.choice([[], ["--one-way"]]))
        self.sleep_between(2, 5)
        self.cluster.run_command("link", *regions, "--restore")

    def degrade_link(self) -> None:
        regions, round_trip_ms = self.random.choice(list(ROUND_TRIPS_MS.items()))
        for factor in (3, 0.4, 1.5, 1):
            self.cluster.run_command("link", *regions, "--rtt-ms", round(round_trip_ms * factor),
                                     "--loss-percent", self.random.choice([0, 2, 20]))
            self.sleep_between(0.3, 1.5)
        self.cluster.run_command("link", *regions, "--restore")

    def erase_disk(self) -> None:
        node = self.draw_node(voters_only=self.random.random() < 0.75)
        self.cluster.stop_node(node)
        self.cluster.replace_disk(node, None)
        self.start_nodes([node])

    def restore_old_disk(self) -> None:
        """A third voter misses the last writes, so only one disk keeps them."""
        node = self.draw_node(voters_only=True)
        old_directory = Path(self.cluster.run_directory, "old-disk")
        self.cluster.stop_node(node)
        shutil.copytree(node["data_directory"], old_directory)
        self.start_nodes([node])
        time.sleep(2)
        lagging_region = self.random.choice(sorted(set("abc") - {node["region"]}))
        self.set_isolation(lagging_region, True)
        time.sleep(2)
        self.cluster.stop_node(node)
        self.cluster.replace_disk(node, old_directory)
        self.cluster.start_node(node)
        self.sleep_between(0, 4)
        self.set_isolation(lagging_region, False)
        self.cluster.wait_for_serving([node])

    def reshard_cluster(self) -> None:
        """Adds or removes shard 2, with pauses and a kill meanwhile."""
        shard_count = 5 - len({node["shard"] for node in self.cluster.list_nodes()})
        process = subprocess.Popen(self.cluster.create_command("reshard", "--shards", shard_count),
                                   stdout=subprocess.DEVNULL)
        try:
            has_killed = False
            while process.poll() is None:
                self.cluster.publish_nodes()
                self.pause_node(self.draw_node(), self.random.choice([0.05, 0.3, 1]))
                self.sleep_between(0.3, 1.5)
                if not has_killed and self.is_moving_slots():
                    has_killed = True
                    node = self.draw_node(voters_only=True)
                    self.cluster.stop_node(node)
                    self.start_nodes([node])
        finally:
            process.kill()
        if process.returncode:
            raise RuntimeError(f"reshard --shards {shard_count} exited with {process.returncode}")
        self.cluster.publish_nodes()

    def is_moving_slots(self) -> bool:
        connection = self.cluster.connect_node(self.cluster.list_nodes()[0], timeout_seconds=20)
        info = connection.execute_command("INFO")
        connection.close_socket()
        return "moving_slots:0" not in info

    def draw_schedule(self) -> list[str]:
        names = ["kill_voter", "terminate_node", "kill_shard", "pause_voter", "pause_nodes_briefly", "pause_client",
                 "isolate_region", "restart_isolated_voter", "cut_link", "degrade_link", "erase_disk",
                 "restore_old_disk", "reshard_cluster", "reshard_cluster"]
        return self.random.sample(names, len(names))

"""Bug 351: a voter of an added shard loses its data directory before that shard first serves, and the shard must still start.

--control keeps the directory.
"""
import os
import shutil
import subprocess
import time
from pathlib import Path

import harness
from operator_deployment import print_log, run_script

LINKS = ["ac", "ca", "bc", "cb"]
BLOCKED_SECONDS = 20
TIMEOUT_SECONDS = 120


def wait_until(condition, description):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} within {TIMEOUT_SECONDS} s")
        time.sleep(0.1)


def send_ping(cluster, node_id):
    """Returns an empty string if the node is unreachable."""
    try:
        return cluster.connect_node(node_id).execute_command("PING")
    except OSError:
        return ""


def kill_voter(cluster):
    cluster.signal_node("b1")
    wait_until(lambda: not send_ping(cluster, "b1"), "exit of b1")


def run_trial(base_port, directory, is_control):
    with harness.Cluster(base_port, directory, "--set", "warm_up=false") as cluster:
        cluster.set_links(LINKS, cut=True)  # Keeps shard 1 from serving before the fault.
        reshard = subprocess.Popen(
            [harness.LAUNCHER, "cluster", "reshard", "--shards", "2", "--dir", cluster.cluster_directory],
            env=dict(os.environ, CURRANT_NODE_JAVA_OPTIONS="-Xms256m -Xmx1g"))
        try:
            wait_until(Path(cluster.cluster_directory, "b1/data/identity").exists, "data directory of b1")
            wait_until(lambda: all(send_ping(cluster, node_id) for node_id in ("a1", "b1", "c1")), "reply of shard 1")
            kill_voter(cluster)
            if not is_control:
                shutil.rmtree(cluster.get_node("b1")["data_directory"])
            cluster.set_links(LINKS)
            cluster.run_cluster_command("start-node", "b1")
            try:
                reshard.wait(BLOCKED_SECONDS)
            except subprocess.TimeoutExpired:
                replies = {node_id: send_ping(cluster, node_id) for node_id in ("a1", "b1", "c1")}
                print_log(f"PING after {BLOCKED_SECONDS} s: {replies}")
                if all(reply.startswith("LOADING") for reply in replies.values()):
                    return True
            if reshard.wait(TIMEOUT_SECONDS) != 0:
                raise RuntimeError(f"reshard exited with {reshard.returncode}")
            return False
        finally:
            reshard.kill()
            reshard.wait()


run_script(run_trial)

"""Bug 1682: a backfill is confirmed although its row has lost to an update that found the key missing.

Usage: SCRIPT BASE_PORT NEW_DIRECTORY [--control]

PREVIOUS_LAUNCHER names the `currant` of release 0.3.0. The script backfills through every node at each
step of an upgrade, and after one node has gone back. --control sends no update.
The exit code is 1 if a confirmed row is missing.
"""
import os

from harness import LAUNCHER, ErrorReply
from operator_deployment import Deployment, print_log, run_script

UPDATES = (["EXPIRE", 3600], ["GETEX", "EX", 3600], ["PERSIST"], ["DELIFEQ", "another value"])


def count_lost_rows(deployment: Deployment, step_name: str, is_control: bool) -> int:
    lost_count = refused_count = 0
    for node_id in deployment.list_node_ids():
        connection = deployment.connect_node(node_id, timeout_seconds=60)
        for name, *operands in UPDATES:
            key = f"{step_name}:{node_id}:{name}"
            if not is_control and isinstance(reply := connection.execute_command(name, key, *operands), ErrorReply):
                raise RuntimeError(f"{name} {key} returned {reply}")
            if isinstance(connection.execute_command("CSET", key, "row", "BACKFILL"), ErrorReply):
                refused_count += 1
            elif connection.execute_command("GET", key) is None:
                lost_count += 1
    print_log(f"{step_name=} {lost_count=} {refused_count=}")
    return lost_count


def run_trial(base_port: int, directory: str, is_control: bool) -> bool:
    previous_launcher = os.environ["PREVIOUS_LAUNCHER"]
    with Deployment(base_port, directory, settings=["warm_up=false", "purge_tombstones=false", "drain_delay_ms=0"],
                    options=["--no-tls"], launcher=previous_launcher) as deployment:
        deployment.start_nodes()
        deployment.launcher = LAUNCHER
        node_ids = deployment.list_node_ids()
        steps = [(node_id, LAUNCHER) for node_id in node_ids] + [(node_ids[2], previous_launcher), (node_ids[2], LAUNCHER)]
        lost_count = 0
        for step_index, (node_id, launcher) in enumerate(steps):
            deployment.stop_nodes([node_id])
            deployment.start_nodes([node_id], launcher)
            lost_count += count_lost_rows(deployment, f"restart{step_index}", is_control)
        deployment.run_cluster_command("finalize-upgrade").check_returncode()
        return lost_count + count_lost_rows(deployment, "finalized", is_control) > 0


if __name__ == "__main__":
    run_script(run_trial)

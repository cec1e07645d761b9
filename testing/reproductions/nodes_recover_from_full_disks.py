"""Bug 46: another program fills every disk under load, twice. The nodes must serve again, and lose nothing.

Needs `unshare`: each data directory is a tmpfs in a private mount namespace. --control fills no disk.
"""
import os
import secrets
import subprocess
import sys

from harness import Cluster, ErrorReply
from history_script import execute_until_success
from operator_deployment import run_script, wait_until

VOTER_IDS = ("a0", "b0", "c0")
KEYS = [f"item:{index}" for index in range(200)]
FILL_ROUND_INDEXES = (90, 150)


class SmallDiskCluster(Cluster):
    def list_data_directories(self):
        return [f"{self.cluster_directory}/{node_id}/data" for node_id in VOTER_IDS]

    def run_cluster_command(self, *arguments):
        for directory in self.list_data_directories() if arguments[0] == "start" else ():
            os.makedirs(directory)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m,mode=0700", "tmpfs", directory], check=True)
        super().run_cluster_command(*arguments)
        for directory in self.list_data_directories() if arguments[0] == "stop" else ():
            subprocess.run(["umount", "--lazy", directory], check=True)


def try_write_keys(connection, value):
    arguments = [part for key in KEYS for part in (key, value)]
    reply = connection.execute_command("TAG", 1, "CMSET", len(KEYS), *arguments, "BULK", "DEADLINE", 20000)[1]
    return not isinstance(reply, ErrorReply) and not any(isinstance(item, ErrorReply) for item in reply[0])


def serves_value(connection, expected_value):
    return wait_until(lambda: connection.execute_command("HEALTH") == "READY", 60) and all(
        execute_until_success(connection, "CGET", key, "CONFIDENCE", 1, "LOCAL", "DEADLINE", 10000)[0] == expected_value
        for key in KEYS)


def detect_failed_recovery(base_port, directory, is_control):
    with SmallDiskCluster(base_port, directory, "--set", "log_retention_mb=128", "--set", "warm_up=false") as cluster:
        connection = cluster.connect_node("a0")
        for round_index in range(FILL_ROUND_INDEXES[-1] + 1):
            value = secrets.token_hex(4000)
            if not wait_until(lambda: try_write_keys(connection, value), 120):
                print(f"the writes of round_index={round_index} failed for 120 s")
                return True
            if round_index in FILL_ROUND_INDEXES and not is_control:
                for data_directory in cluster.list_data_directories():
                    subprocess.run(["dd", "if=/dev/zero", f"of={data_directory}/filler{round_index}", "bs=64k"],
                                   stderr=subprocess.DEVNULL)
        for data_directory in () if is_control else cluster.list_data_directories():
            os.unlink(f"{data_directory}/filler{FILL_ROUND_INDEXES[0]}")
        return not all(serves_value(cluster.connect_node(node_id), value) for node_id in VOTER_IDS)


if "IN_MOUNT_NAMESPACE" not in os.environ:
    UNSHARE_COMMAND = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*UNSHARE_COMMAND, "true"]).returncode != 0:
        sys.exit(2)
    os.execvpe("unshare", [*UNSHARE_COMMAND, sys.executable, "-B", *sys.argv], dict(os.environ, IN_MOUNT_NAMESPACE="1"))
run_script(detect_failed_recovery)

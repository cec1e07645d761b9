"""One client that reads large replies slowly, with short pauses, slows a rebuild on free links.

Usage: SCRIPT BASE_PORT NEW_DIRECTORY [--control]

A client at each donor fetches 19 MB per MGET, consumes it at 4 MB/s, and pauses for 0.4 s. The control has no such
client. The exit code is 1 if the snapshot of about 500 MB takes over 25 s.
"""
import os
import shutil
import threading
import time

from harness import Cluster, Connection, ErrorReply
from operator_deployment import print_log, run_script, wait_until

ROW_COUNT = 50_000
MAX_SECONDS = 25


def read_slowly(connection: Connection) -> None:
    keys = [f"row:{index}" for index in range(1900)]
    try:
        while True:
            connection.send_command("MGET", *keys)
            if connection.reader.readline().startswith(b"*"):
                for index in range(len(keys)):
                    connection.read_reply()
                    if index % 8 == 0:
                        time.sleep(0.02)
            time.sleep(0.4)
    except OSError:
        return


def read_info(cluster: Cluster) -> dict[str, str]:
    try:
        lines = cluster.connect_node("c0").execute_command("INFO").splitlines()
    except OSError:
        return {}
    return dict(line.split(":", 1) for line in lines if ":" in line)


def run_trial(base_port: int, directory: str, is_control: bool) -> bool:
    with Cluster(base_port, directory, "--set", "warm_up=false", "--set", "log_retention_mb=64") as cluster:
        cluster.signal_node("c0")
        connection = cluster.connect_node("a0")
        for start in range(0, ROW_COUNT, 1000):
            words = [word for index in range(start, start + 1000) for word in (f"row:{index}", os.urandom(5000).hex())]
            reply = connection.execute_command("TAG", 1, "CMSET", 1000, *words, "BULK", "DEADLINE", 20000)[1]
            if isinstance(reply, ErrorReply) or any(isinstance(item, ErrorReply) for item in reply[0]):
                raise RuntimeError(f"CMSET at row {start} failed")
        shutil.rmtree(cluster.get_node("c0")["data_directory"])
        for node_id in () if is_control else ("a0", "b0"):
            threading.Thread(target=read_slowly, args=(cluster.connect_node(node_id),), daemon=True).start()
        starter = threading.Thread(target=cluster.run_cluster_command, args=("start-node", "c0"))
        starter.start()
        if not wait_until(lambda: read_info(cluster).get("catch_up_phase") == "snapshot", 30):
            raise RuntimeError("no snapshot started")
        start_time = time.time()
        while (info := read_info(cluster)).get("replica_state") != "serving" and time.time() < start_time + 45:
            print_log(info.get("catch_up_phase"), info.get("catch_up_percent"), info.get("catch_up_received_bytes"))
            time.sleep(3)
        seconds = time.time() - start_time
        print_log(f"{seconds=:.0f}", info.get("replica_state"), info.get("catch_up_received_bytes"))
        return seconds > MAX_SECONDS


run_script(run_trial)

"""Bug 1150: the near cache of release 0.2.0 returns an expired key until its tombstone arrives.

Usage: SCRIPT BASE_PORT DIRECTORY CLIENT_LIBRARY_DIRECTORY [--pause]

CLIENT_LIBRARY_DIRECTORY has the jars of 0.2.0, or as the control those of this release. --pause stops the
sequencer just before the deadline. `java` must be a JDK 25. The exit code is 1 if the bug shows.
"""
import os
import signal
import subprocess
import sys
import time

import gate_cluster
from harness import encode_command

KEY_COUNT = 20
TTL_SECONDS = 10
STALE_EXIT_CODE = 3
READER_SOURCE = os.path.join(os.path.dirname(os.path.abspath(__file__)), "ExpiredKeyReader.java")


def check_near_cache(base_port: int, directory: str, _is_control: bool) -> bool:
    with gate_cluster.FaultCluster(base_port, directory) as cluster:
        for _ in range(20):
            cluster.execute_command("a0", "INCR", "warm-up")
        deadline_seconds = int(time.time()) + TTL_SECONDS
        connection = cluster.connect_node("a0")
        connection.socket.sendall(b"".join(
            encode_command("SET", f"price:{index}", "sale", "EXAT", deadline_seconds) for index in range(KEY_COUNT)))
        replies = {connection.read_reply() for _ in range(KEY_COUNT)}
        if replies != {"OK"}:
            raise RuntimeError(f"SET got {next(iter(replies - {'OK'}))}")
        with subprocess.Popen(["java", "-cp", sys.argv[3] + "/*", READER_SOURCE, f"127.0.0.1:{cluster.get_port('a0')}",
                               str(KEY_COUNT), str(deadline_seconds * 1000)]) as reader:
            if "--pause" in sys.argv:
                sequencer_id = next(node_id for node_id in ("a0", "b0", "c0")
                                    if cluster.read_info(node_id)["is_sequencer"] == "1")
                time.sleep(deadline_seconds - 0.03 - time.time())
                cluster.signal_node(sequencer_id, signal.SIGSTOP)
        if reader.returncode not in (0, STALE_EXIT_CODE):
            raise RuntimeError(f"the reader failed with exit code {reader.returncode}")
        return reader.returncode == STALE_EXIT_CODE


gate_cluster.run_script(check_near_cache)

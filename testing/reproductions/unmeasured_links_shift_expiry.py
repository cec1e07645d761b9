"""Bug 1151: on a shard whose time leads, a sequencer that restarts on links with jitter expires keys 0.4 s early.

The shard starts with wall clocks that lead by an hour, which are then corrected. --control starts with correct clocks.
"""
import sys
import time

import gate_cluster
from harness import Connection

OFFSET_NANOS = 3600 * 10**9
NODE_IDS = ("a0", "b0", "c0")
JITTER_MS = 30
KEY_COUNT = 4
TTL_MS = 2000
MAX_ERROR_MS = 100


def measure_early_expiry(connection: Connection, key: str) -> int:
    """Returns how many milliseconds before its PXAT a reply reported `key` as missing."""
    reply = None
    while reply != "OK":
        deadline_ms = int(time.time() * 1000) + TTL_MS
        reply = connection.execute_command("SET", key, "value", "PXAT", deadline_ms)
    while connection.execute_command("GET", key) is not None:
        time.sleep(0.005)
    return deadline_ms - int(time.time() * 1000)


def check_deadlines(base_port: int, directory: str, is_control: bool) -> bool:
    wall_offsets = dict.fromkeys(NODE_IDS, 0 if is_control else OFFSET_NANOS)
    with gate_cluster.FaultCluster(base_port, directory, wall_offsets=wall_offsets) as cluster:
        for node_id in NODE_IDS:
            cluster.get_faults(node_id).update_state(wall_offset=0)
        time.sleep(2)
        cluster.set_links(["ab", "ba", "ac", "ca", "bc", "cb"], jitter_ms=JITTER_MS)
        # One of these two is the sequencer.
        for node_id in ("a0", "b0"):
            cluster.kill_node(node_id)
            cluster.run_cluster_command("start-node", node_id)
            if not cluster.wait_until_ready(node_id):
                raise RuntimeError(f"{node_id} does not serve after its restart")
        early_ms = [measure_early_expiry(cluster.connect_node("c0"), f"key:{index}") for index in range(KEY_COUNT)]
        print(f"{early_ms=}")
        return max(early_ms) > MAX_ERROR_MS


gate_cluster.run_script(check_deadlines)

"""Bug 901: after NTP corrects the wall clocks that a shard started with, keys expire early or late.

The clocks lead by an hour, or with --lagging lag by one. --control starts with correct clocks.
"""
import sys
import time

import gate_cluster

OFFSET_NANOS = 3600 * 10**9
NODE_IDS = ("a0", "b0", "c0")


def check_expiry(base_port: int, directory: str, is_control: bool) -> bool:
    offset_nanos = 0 if is_control else -OFFSET_NANOS if "--lagging" in sys.argv else OFFSET_NANOS
    with gate_cluster.FaultCluster(base_port, directory, wall_offsets=dict.fromkeys(NODE_IDS, offset_nanos)) as cluster:
        for node_id in NODE_IDS:
            cluster.get_faults(node_id).update_state(wall_offset=0)
        time.sleep(5)
        now_seconds = int(time.time())
        for key, *expiry in (("future", "EXAT", now_seconds + 600), ("past", "EXAT", now_seconds + 2),
                             ("relative", "EX", 600)):
            reply = cluster.execute_command("b0", "SET", key, "value", *expiry)
            if reply != "OK":
                raise RuntimeError(f"SET {key} got {reply}")
        time.sleep(4)
        expected_values = ["value", None, "value"]
        values_before_restart = cluster.execute_command("b0", "MGET", "future", "past", "relative")
        cluster.kill_node("c0")
        cluster.run_cluster_command("start-node", "c0")
        if not cluster.wait_until_ready("c0"):
            raise RuntimeError("c0 does not serve after its restart")
        values_after_restart = cluster.execute_command("b0", "MGET", "future", "past", "relative")
        print(f"{expected_values=} {values_before_restart=} {values_after_restart=}")
        if not isinstance(values_before_restart, list) or not isinstance(values_after_restart, list):
            raise RuntimeError("MGET failed")
        return not expected_values == values_before_restart == values_after_restart


gate_cluster.run_script(check_expiry)

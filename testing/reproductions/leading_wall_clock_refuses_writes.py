"""Bug 219: a node whose wall clock leads by 30 s refuses a new connection's writes that carry CLOCK.

--control leaves the wall clocks right. --two-regions shows what remains: no majority contradicts the clock.
"""
import sys
import time

import gate_cluster

LEAD_NANOS = 30 * 10**9


def check_writes(base_port, directory, is_control):
    region_count = 2 if "--two-regions" in sys.argv else 3
    with gate_cluster.FaultCluster(base_port, directory, "--read-replicas", "1", region_count=region_count) as cluster:
        node_ids = [node["id"] for node in cluster.list_nodes() if node["id"].startswith("a")]
        for node_id in node_ids:
            cluster.get_faults(node_id).update_state(wall_offset=0 if is_control else LEAD_NANOS)
        time.sleep(3)
        replies = {node_id: cluster.execute_command(node_id, "CSET", "key", "value", "DEADLINE", 10000,
                                                    "CLOCK", time.time_ns()) for node_id in node_ids}
        print(f"replies={replies}")
        return any("wall clock" in str(reply) for reply in replies.values())


gate_cluster.run_script(check_writes)

"""Bug 250: a node with a stalled disk refuses pipelined writes of one key instead of forwarding them.

--control gives each write its own key.
"""
import time

import gate_cluster
from history_script import execute_until_success

WRITE_COUNT = 20


def check_pipeline(base_port, directory, is_control):
    with gate_cluster.FaultCluster(base_port, directory) as cluster:
        connection = cluster.connect_node("a0")
        cluster.get_faults("a0").update_state(fsync_delay_micros=60_000_000)
        time.sleep(1)
        execute_until_success(connection, "SET", "key", "forwarded")
        for index in range(WRITE_COUNT):
            connection.send_command("SET", f"key{index}" if is_control else "key", index)
        refusal_count = sum(connection.read_reply().startswith("UNAVAILABLE the disk") for _ in range(WRITE_COUNT))
        print(f"{refusal_count} of {WRITE_COUNT} writes were refused")
        return refusal_count > 0


gate_cluster.run_script(check_pipeline)

"""Bug 250: a node with a stalled disk refuses pipelined writes of one key instead of forwarding them.

--control gives each write its own key. --recovered checks that they overlap again after a stall, on disks that take 60 ms.
--first-refusal sends the pipeline before the node has refused any write.
"""
import sys
import time

import gate_cluster
from harness import encode_command
from history_script import execute_until_success

WRITE_COUNT = 20


def check_pipeline(base_port, directory, is_control):
    with gate_cluster.FaultCluster(base_port, directory) as cluster:
        connection = cluster.connect_node("a0")
        cluster.get_faults("a0").update_state(fsync_delay_micros=60_000_000)
        time.sleep(1)
        if "--first-refusal" not in sys.argv:
            execute_until_success(connection, "SET", "key", "forwarded")
        connection.socket.sendall(b"".join(
            encode_command("SET", f"key{index}" if is_control else "key", index) for index in range(WRITE_COUNT)))
        refusal_count = sum(connection.read_reply().startswith("UNAVAILABLE the disk") for _ in range(WRITE_COUNT))
        print(f"{refusal_count} of {WRITE_COUNT} writes were refused")
        return refusal_count > 0


def check_recovered_pipeline(base_port, directory, is_control):
    with gate_cluster.FaultCluster(base_port, directory) as cluster:
        connection = cluster.connect_node("a0")
        for delay_micros in (60_000 if is_control else 1_500_000, 60_000):
            cluster.get_faults("a0").update_state(fsync_delay_micros=delay_micros)
            for _ in range(10):
                time.sleep(0.5)
                execute_until_success(connection, "SET", "key", "value")
        # One at a time, these take over 30 s.
        for index in range(500):
            connection.send_command("CSET", "key", index, "DEADLINE", 10_000)
        late_count = sum("deadline passed" in connection.read_reply() for _ in range(500))
        print(f"{late_count} writes passed their deadline")
        return late_count > 0


gate_cluster.run_script(check_recovered_pipeline if "--recovered" in sys.argv else check_pipeline)

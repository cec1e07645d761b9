"""Bug 263: a scan at a voter with a stalled disk waits for that voter's unflushed write, and fails.

--control leaves out that write.
"""
import time

import gate_cluster
from harness import ErrorReply
from history_script import execute_until_success

MAX_SETUP_ATTEMPTS = 10


def stall_disk(cluster, is_control):
    """Repeats the stall until a0 has stamped a write before it detects the stall."""
    writer = cluster.connect_node("a0")
    for _ in range(MAX_SETUP_ATTEMPTS):
        execute_until_success(writer, "SET", "key", "flushed")
        cluster.get_faults("a0").update_state(fsync_delay_micros=15_000_000)
        if is_control or writer.execute_command("SET", "key", "unflushed").startswith("UNKNOWN"):
            return
        cluster.get_faults("a0").update_state(fsync_delay_micros=0)
        time.sleep(17)
    raise RuntimeError(f"a0 stamped no write in {MAX_SETUP_ATTEMPTS} stalls")


def check_reads(base_port, directory, is_control):
    with gate_cluster.FaultCluster(base_port, directory) as cluster:
        stall_disk(cluster, is_control)
        time.sleep(1)
        reader = cluster.connect_node("a0")
        execute_until_success(reader, "SET", "other", "forwarded")
        commands = [["DBSIZE"], ["SCAN", 0], ["GET", "key"]]
        replies = [reader.execute_command(*command) for command in commands]
        print(f"commands={commands} replies={replies}")
        return any(isinstance(reply, ErrorReply) for reply in replies)


gate_cluster.run_script(check_reads)

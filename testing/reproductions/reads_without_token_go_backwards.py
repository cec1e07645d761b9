"""Bug 35: reads without a token go backwards when they change connection.

Case "regions" reads at b0 and then at c0, as a pool or a silent reconnect does. Case "readonly" alternates
between the two copies of region c after READONLY. No fault is injected. --control passes the last reply's token.
"""
import threading
import time

from harness import ErrorReply
from history_script import run_script

CASE_SECONDS = 8


def count_backward_reads(connections, is_control):
    """Returns (backward_count, read_count)."""
    backward_count, read_count, highest_version, token = 0, 0, "", None
    end_time = time.monotonic() + CASE_SECONDS
    while time.monotonic() < end_time:
        for connection in connections:
            reply = connection.execute_command("CGET", "stock", *(("SESSION", token) if is_control and token else ()))
            if not isinstance(reply, ErrorReply):
                backward_count, read_count = backward_count + (reply[1] < highest_version), read_count + 1
                highest_version, token = max(highest_version, reply[1]), reply[4]
    return backward_count, read_count


def run_trials(cluster, is_control):
    stop_event = threading.Event()

    def write_stock():
        writer = cluster.connect_node("a0")
        while not stop_event.is_set():
            writer.execute_command("SET", "stock", 1)

    threads = [threading.Thread(target=write_stock, daemon=True) for _ in range(16)]
    for thread in threads:
        thread.start()
    counts = []
    for case_name, node_ids in (("regions", ("b0", "c0")), ("readonly", ("c0", "c0-r1"))):
        connections = [cluster.connect_node(node_id) for node_id in node_ids]
        for connection in connections if case_name == "readonly" else ():
            connection.execute_command("READONLY")
        counts.append(count_backward_reads(connections, is_control))
        print(f"{case_name}: {counts[-1][0]} of {counts[-1][1]} reads went backwards")
    stop_event.set()
    for thread in threads:
        thread.join()
    return tuple(map(sum, zip(*counts)))


run_script(run_trials, "--read-replicas", "1")

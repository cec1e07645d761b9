"""Bugs 10 and 433: a read without CLOCK must not be stale after a suspend, although no distant voter is heard.

--region suspends a voter together with its read replica, which answers the read (bug 433).
--every-clock shows what remains of bug 10: a hypervisor stops every clock, so the kernel misses the suspend.
--control lets all clocks run during the pause.
"""
import signal
import sys
import time

import gate_cluster
from history_script import execute_until_success

STOPS_EVERY_CLOCK = "--every-clock" in sys.argv
TRIAL_COUNT = 10 if STOPS_EVERY_CLOCK else 3
NODE_IDS = ["c0", "c0-r1"] if "--region" in sys.argv else ["c0"]


def check_read_after_suspend(base_port, directory, is_control):
    # The margin keeps the horizon ahead of a node that resumes slowly on busy cores.
    with gate_cluster.FaultCluster(base_port, directory, "--set", "hold_margin_ms=200",
                                   "--read-replicas", str(len(NODE_IDS) - 1)) as cluster:
        writer, reader = cluster.connect_node("a0"), cluster.connect_node(NODE_IDS[-1])
        reader.execute_command("READONLY")
        for _ in range(TRIAL_COUNT):
            execute_until_success(writer, "CSET", "key", "old", "DEADLINE", 10000)
            for _ in range(100):
                reader.execute_command("CGET", "key", "CONFIDENCE", 1)
                time.sleep(0.02)
            for node_id in NODE_IDS:
                cluster.signal_node(node_id, signal.SIGSTOP)
            stop_nanos = time.monotonic_ns()
            cluster.set_links(["ac", "bc"], cut=True)
            write_reply = execute_until_success(writer, "CSET", "key", "new", "DEADLINE", 10000)
            reader.send_command("CGET", "key", "CONFIDENCE", 1, "DEADLINE", 200)
            pause_nanos = 0 if is_control else time.monotonic_ns() - stop_nanos
            for node_id in NODE_IDS:
                if STOPS_EVERY_CLOCK:
                    cluster.get_faults(node_id).update_state(lost_nanos=pause_nanos)
                else:
                    cluster.get_faults(node_id).update_state(suspended_nanos=pause_nanos)
                cluster.signal_node(node_id, signal.SIGCONT)
            read_reply = reader.read_reply()
            cluster.set_links(["ac", "bc"])
            print(f"write_reply={write_reply} read_reply={read_reply}")
            if read_reply[0] == "old":
                return True
        return False


gate_cluster.run_script(check_read_after_suspend)

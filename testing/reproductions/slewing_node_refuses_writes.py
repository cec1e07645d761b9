"""Bug 223: a node whose clocks NTP slews forward must not take that for a queue, and refuse writes with CLOCK.

--control leaves the clocks alone.
"""
import time

import gate_cluster

SLEW_PPM = 83_333
SLEW_SECONDS = 10


def check_writes(base_port, directory, is_control):
    with gate_cluster.FaultCluster(base_port, directory, region_count=1) as cluster:
        connection = cluster.connect_node("a0")
        cluster.get_faults("a0").update_state(slew_ppm=0 if is_control else SLEW_PPM)
        replies = []
        end_seconds = time.monotonic() + SLEW_SECONDS
        while time.monotonic() < end_seconds:
            replies.append(connection.execute_command("CSET", "key", "value", "DEADLINE", 1400, "CLOCK", time.time_ns()))
            time.sleep(0.05)
        refused_count = sum("half its deadline" in str(reply) for reply in replies)
        print(f"write_count={len(replies)} refused_count={refused_count}")
        return refused_count > 0


gate_cluster.run_script(check_writes)

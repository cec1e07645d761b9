"""Bug 10: a read without CLOCK is stale at a node that was suspended with its clocks and has had no packet since.

--control lets the clocks run during the pause.
"""
import signal
import time

import gate_cluster

TRIAL_COUNT = 10


def check_read_after_suspend(base_port, directory, is_control):
    # The margin keeps the horizon ahead of a node that resumes slowly on busy cores.
    with gate_cluster.FaultCluster(base_port, directory, "--set", "hold_margin_ms=200") as cluster:
        writer, reader = cluster.connect_node("a0"), cluster.connect_node("c0")
        for _ in range(TRIAL_COUNT):
            writer.execute_command("CSET", "key", "old", "DEADLINE", 10000)
            time.sleep(2)
            cluster.signal_node("c0", signal.SIGSTOP)
            stop_nanos = time.monotonic_ns()
            cluster.set_links(["ac", "bc"], cut=True)
            write_reply = writer.execute_command("CSET", "key", "new", "DEADLINE", 10000)
            reader.send_command("CGET", "key", "CONFIDENCE", 1)
            if not is_control:
                cluster.get_faults("c0").update_state(lost_nanos=time.monotonic_ns() - stop_nanos)
            cluster.signal_node("c0", signal.SIGCONT)
            read_reply = reader.read_reply()
            cluster.set_links(["ac", "bc"])
            print(f"write_reply={write_reply} read_reply={read_reply}")
            if isinstance(write_reply, list) and read_reply[0] == "old":
                return True
        return False


gate_cluster.run_script(check_read_after_suspend)

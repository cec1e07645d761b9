"""Bug 220: a write that timed out must not replace one that a resumed voter acknowledges afterwards.

No peer hears a0, whose write times out while c0 is suspended with its clocks. c0 then stamps a write of the
same key behind a cut, and slews forward by the lost time before the cut ends.
--control lets the clocks run during the pause.
"""
import signal
import time

import gate_cluster
from harness import ErrorReply
from history_script import execute_until_success

STOP_SECONDS = (0.055, 0.07, 0.085, 0.1, 0.12) * 2
MAX_SLEW_PPM = 83_333
FIRST_DEADLINE_MS = 20


def run_trial(cluster, key, stop_seconds, is_control):
    """Returns whether the first write replaced an acknowledged one, or None if it did not time out."""
    first, second = cluster.connect_node("a0"), cluster.connect_node("c0")
    execute_until_success(second, "CSET", key, "initial")
    cluster.set_links(["ab", "ac", "bc", "cb"], cut=True)
    time.sleep(0.04)
    cluster.signal_node("c0", signal.SIGSTOP)
    stop_nanos = time.monotonic_ns()
    time.sleep(stop_seconds - FIRST_DEADLINE_MS / 1000)
    first_reply = first.execute_command("CSET", key, "unknown", "DEADLINE", FIRST_DEADLINE_MS)
    second.send_command("CSET", key, "acknowledged", "DEADLINE", 4000)
    lost_nanos = 0 if is_control else time.monotonic_ns() - stop_nanos
    cluster.get_faults("c0").update_state(lost_nanos=lost_nanos, slew_ppm=0 if is_control else MAX_SLEW_PPM)
    cluster.signal_node("c0", signal.SIGCONT)
    time.sleep(12 * stop_seconds if is_control else lost_nanos / MAX_SLEW_PPM / 1000)
    cluster.get_faults("c0").update_state(slew_ppm=0)
    cluster.set_links(["bc", "cb"])
    second_reply = second.read_reply()
    cluster.set_links(["ab", "ac"])
    time.sleep(3)
    value = execute_until_success(second, "CGET", key, "QUORUM")[0]
    print(f"lost_ms={lost_nanos // 1_000_000} first_reply={first_reply[:11]} second_reply={second_reply[:1] if isinstance(second_reply, list) else second_reply} final_value={value}")
    if not isinstance(first_reply, ErrorReply):
        return None
    return value == "unknown" and not isinstance(second_reply, ErrorReply)


def check_hidden_suspend(base_port, directory, is_control):
    with gate_cluster.FaultCluster(base_port, directory) as cluster:
        time.sleep(3)
        results = [run_trial(cluster, f"price:{index}", stop_seconds, is_control) for index, stop_seconds in enumerate(STOP_SECONDS)]
    trial_count = len(results) - results.count(None)
    print(f"{results.count(True)} of {trial_count} trials failed")
    if not trial_count:
        raise RuntimeError("no write at a0 timed out")
    return True in results


gate_cluster.run_script(check_hidden_suspend)

"""Bug 6: a SET that its client timed out without closing replaces a later, acknowledged SET.

Node c0 is paused, and the write waits for 85 ms. Its connection sends a PING just before the pause ends, which hides that
wait from the node. With --silent, it sends none, and the node refuses the write.
--control closes the connection at the timeout.
"""
import signal
import sys
import time

from history_script import execute_until_success, run_script

MAX_TRIAL_COUNT = 20
PAUSE_SECONDS = 0.105
CLIENT_TIMEOUT_SECONDS = 0.04


def run_trial(cluster, key, is_control):
    """Returns whether the timed-out write replaced an acknowledged one."""
    first, second = cluster.connect_node("c0"), cluster.connect_node("a0")
    execute_until_success(first, "SET", key, "initial")
    cluster.signal_node("c0", signal.SIGSTOP)
    resume_time = time.monotonic() + PAUSE_SECONDS
    try:
        time.sleep(0.02)
        first.send_command("SET", key, "abandoned")
        time.sleep(CLIENT_TIMEOUT_SECONDS)
        if is_control:
            first.close_socket()
        second.send_command("SET", key, "acknowledged")
        time.sleep(max(0, resume_time - time.monotonic()))
        if not is_control and "--silent" not in sys.argv[3:]:
            first.send_command("PING")
    finally:
        cluster.signal_node("c0", signal.SIGCONT)
    reply = second.read_reply()
    time.sleep(1)
    value = execute_until_success(second, "CGET", key, "QUORUM")[0]
    print(f"key={key} second_reply={reply} final_value={value}")
    return reply == "OK" and value == "abandoned"


def run_trials(cluster, is_control):
    for index in range(MAX_TRIAL_COUNT):
        if run_trial(cluster, f"price:{index}", is_control):
            return 1, index + 1
    return 0, MAX_TRIAL_COUNT


run_script(run_trials)

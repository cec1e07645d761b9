"""Bug 7: a SET that is resent after a lost connection replaces a later, acknowledged SET.

The first client does what stock clients do with their default settings. --control does not resend.
"""
import time

from history_script import execute_until_success, run_script


def run_trials(cluster, is_control):
    first, second = cluster.connect_node("a0"), cluster.connect_node("a0")
    for _ in range(100):
        first.send_command("SET", "stock", "5")
        time.sleep(0.2)
        if execute_until_success(second, "GET", "stock") == "5":
            break
    else:
        raise RuntimeError("the first SET was never saved")
    execute_until_success(second, "SET", "stock", "0")
    first.close_socket()
    if not is_control:
        execute_until_success(cluster.connect_node("a0"), "SET", "stock", "5")
    return int(execute_until_success(second, "GET", "stock") != "0"), 1


run_script(run_trials, "--regions", "1")

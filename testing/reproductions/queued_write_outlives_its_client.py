"""Bug 241: a SET that waits behind a write backlog at c0 replaces a later, acknowledged SET.

Its client times out, closes the connection, and writes the key through a0. --control leaves out the backlog.
--forwarded sends the SET to c1, which forwards it. Bug 6: --quit sends QUIT, and --shared a GET, directly before the close.
--busy sends a GET every 2 ms until the close.
"""
import sys
import time

from history_script import execute_until_success, run_script

TRIAL_COUNT = 5
MAX_BUSY_TRIAL_COUNT = 20
BACKLOG_CONNECTION_COUNT = 40
BACKLOG_VALUE = "x" * 100_000
CLIENT_TIMEOUT_SECONDS = 0.06
FIRST_NODE_ID = "c1" if "--forwarded" in sys.argv else "c0"
SHARD_0_HASH_TAG = "{b}"


def run_trial(cluster, key, is_control):
    """Returns whether the timed-out write replaced an acknowledged one."""
    first, second = cluster.connect_node(FIRST_NODE_ID), cluster.connect_node("a0")
    others = [cluster.connect_node("c0") for _ in range(0 if is_control else BACKLOG_CONNECTION_COUNT)]
    execute_until_success(first, "SET", key, "initial")
    for index, other in enumerate(others):
        other.send_command("SET", f"{SHARD_0_HASH_TAG}image:{index}", BACKLOG_VALUE)
    time.sleep(0.02)
    first.send_command("SET", key, "abandoned" + BACKLOG_VALUE)
    timeout_time = time.monotonic() + CLIENT_TIMEOUT_SECONDS
    while time.monotonic() < timeout_time:
        time.sleep(0.002)
        if "--busy" in sys.argv:
            first.send_command("GET", f"{SHARD_0_HASH_TAG}other")
    if "--quit" in sys.argv:
        first.send_command("QUIT")
    elif "--shared" in sys.argv:
        first.send_command("GET", f"{SHARD_0_HASH_TAG}other")
    first.close_socket()
    reply = second.execute_command("SET", key, "acknowledged")
    time.sleep(2)
    value = execute_until_success(second, "CGET", key, "QUORUM")[0]
    print(f"key={key} second_reply={reply} final_value={value[:12]}")
    return reply == "OK" and value != "acknowledged"


def run_trials(cluster, is_control):
    cluster.set_links(["ca", "cb"], bandwidth_mbit=100)
    if "--busy" in sys.argv:
        # A pause of 20 ms on a busy host looks like the client's silence, and the node then refuses the write.
        return int(any(run_trial(cluster, f"{SHARD_0_HASH_TAG}page:{index}", is_control)
                       for index in range(MAX_BUSY_TRIAL_COUNT))), 1
    keys = [f"{SHARD_0_HASH_TAG}page:{index}" for index in range(TRIAL_COUNT)]
    return sum(run_trial(cluster, key, is_control) for key in keys), TRIAL_COUNT


run_script(run_trials, "--shards", "2")

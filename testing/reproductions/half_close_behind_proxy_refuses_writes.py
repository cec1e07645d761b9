"""Bug 682: a client that half-closes through a TCP proxy gets UNAVAILABLE for writes that still wait.

The client is in region c, and the link emulator is the proxy beside a0. A lost segment delays the rest of the pipeline by a round trip,
which a0 takes for the silence of a client that has timed out. --control leaves out the half-close.
"""
import socket
import time

from harness import ErrorReply, encode_command
from history_script import execute_until_success, run_script

MAX_TRIAL_COUNT = 40
WRITE_COUNT = 10


def run_trial(cluster, is_control):
    """Returns whether a write was refused as abandoned."""
    connection = cluster.connect_node("a0", client_region="c")
    execute_until_success(connection, "SET", "key", "initial")
    # Each SET waits for the GET before it.
    commands = encode_command("SET", "key", "value") + encode_command("GET", "key")
    for _ in range(WRITE_COUNT):
        time.sleep(0.001)
        connection.socket.sendall(commands)
    if not is_control:
        connection.socket.shutdown(socket.SHUT_WR)
    replies = [connection.read_reply() for _ in range(2 * WRITE_COUNT)]
    connection.close_socket()
    errors = [reply for reply in replies if isinstance(reply, ErrorReply) and "closed" in reply]
    print(f"refused_count={len(errors)} {errors[:1]}")
    return bool(errors)


def run_trials(cluster, is_control):
    cluster.set_links(["ca"], loss_percent=10)
    return int(any(run_trial(cluster, is_control) for _ in range(MAX_TRIAL_COUNT))), 1


run_script(run_trials, "--shards", "1")

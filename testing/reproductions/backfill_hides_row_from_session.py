"""Bug 700: a plain GET returns an older value than the same connection has just read with SESSION.

Usage: backfill_hides_row_from_session.py BASE_PORT NEW_DIRECTORY [--control]
A BACKFILL of the key commits while a live write is not yet due. The control backfills another key.
Exits with 1 if a read goes backwards, with 0 if none does, and with 2 after an error.
"""
import time

from harness import Cluster, ErrorReply
from operator_deployment import print_log, run_script

TRIAL_COUNT = 30


def read_success(connection):
    reply = connection.read_reply()
    if isinstance(reply, ErrorReply):
        raise RuntimeError(f"unexpected reply: {reply}")
    return reply


def run_trial(base_port, directory, is_control):
    # A distant third region lengthens the time until the write is due.
    with Cluster(base_port, directory, "--rtt-ms", "12,200,200") as cluster:
        writer, backfiller, reader = (cluster.connect_node("a0") for _ in range(3))
        backward_count = 0
        for index in range(TRIAL_COUNT):
            key = f"item:{index}"
            writer.send_command("CSET", key, "old", "DEADLINE", 10000)
            token = read_success(writer)[1]
            writer.send_command("CSET", key, "new", "DEADLINE", 10000)
            deadline = time.monotonic() + 10
            while reader.execute_command("CGET", key, "SESSION", token)[0] != "new":
                if time.monotonic() > deadline:
                    raise RuntimeError(f"the write of key={key} is not visible after 10 s")
            backfiller.send_command("CSET", "other" if is_control else key, "legacy", "BACKFILL", "DEADLINE", 10000)
            time.sleep((40 + index) / 1000)
            reader.send_command("GET", key)
            backward_count += read_success(reader) != "new"
            read_success(writer)
            read_success(backfiller)
        print_log(f"{backward_count} of {TRIAL_COUNT} GETs went backwards on their connection")
        return backward_count > 0


run_script(run_trial)

"""Bug 5: a write that got UNKNOWN must not replace its session's later, acknowledged write at another node.

The links from region c are slow, so a stamp from an estimate of the peers' clocks would be ahead of a0's.
A write that times out before its stamp is reserved gets UNAVAILABLE, and counts as a trial too. The
deadlines range from 50 ms to past that wait, and at least one write must get UNKNOWN.
--control sends the writes with BEFORE and AFTER (docs/commands.md, "Giving up on a write").
"""
import time

from harness import ErrorReply
from history_script import execute_until_success, run_script

DEADLINES_MS = (50, 130, 140, 200, 330, 335, 340, 345, 350, 360, 400, 500)
first_replies = set()
FENCE_SECONDS = 0.4


def run_trial(cluster, key, deadline_ms, is_control):
    """Returns whether the UNKNOWN write won, or None if a write had another outcome than the trial needs."""
    first, second = cluster.connect_node("c0"), cluster.connect_node("a0")
    token = execute_until_success(second, "CSET", key, "initial")[1]
    time.sleep(0.5)
    before_clock = int(execute_until_success(first, "HEALTH", cluster.cluster_id).split()[1]) + int(FENCE_SECONDS * 1e9)
    first_reply = first.execute_command("CSET", key, "unknown", "SESSION", token, "DEADLINE", deadline_ms,
                                        *(("BEFORE", before_clock) if is_control else ()))
    time.sleep(FENCE_SECONDS if is_control else 0)
    second_reply = second.execute_command("CSET", key, "acknowledged", "SESSION", token, *(("AFTER", before_clock) if is_control else ()))
    time.sleep(1)
    value = execute_until_success(second, "CGET", key, "QUORUM")[0]
    print(f"key={key} first_reply={first_reply[:11]} second_reply={second_reply[0]} final_value={value}")
    first_replies.add(str(first_reply[:7]))
    return value == "unknown" if isinstance(first_reply, ErrorReply) and not isinstance(second_reply, ErrorReply) else None


def run_trials(cluster, is_control):
    cluster.set_links(["ca", "cb"], rtt_ms=600)
    time.sleep(4)
    results = [run_trial(cluster, f"price:{index}", deadline_ms, is_control) for index, deadline_ms in enumerate(DEADLINES_MS)]
    assert "UNKNOWN" in first_replies
    return results.count(True), len(results) - results.count(None)


run_script(run_trials)

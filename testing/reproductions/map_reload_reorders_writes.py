"""Bug 401: a client that reloads its slot map sends a key's next write past those that it has outstanding.

It pipelines writes to c1, which forwards them, and then sends the last one to their owner c0.
--control sends that one to c1 too.
"""
from history_script import execute_until_success, run_script

TRIAL_COUNT = 5
FORWARDED_WRITE_COUNT = 5
SHARD_0_HASH_TAG = "{b}"


def run_trial(cluster, key, is_control):
    """Returns whether all writes were acknowledged, and an earlier one replaced the last."""
    former_owner = cluster.connect_node("c1")
    owner = former_owner if is_control else cluster.connect_node("c0")
    execute_until_success(former_owner, "SET", key, "initial")
    for index in range(FORWARDED_WRITE_COUNT):
        former_owner.send_command("SET", key, index)
    owner.send_command("SET", key, "last")
    replies = [former_owner.read_reply() for _ in range(FORWARDED_WRITE_COUNT)] + [owner.read_reply()]
    value = execute_until_success(owner, "CGET", key, "QUORUM")[0]
    print(f"key={key} replies={replies} final_value={value}")
    return set(replies) == {"OK"} and value != "last"


def run_trials(cluster, is_control):
    keys = [f"{SHARD_0_HASH_TAG}price:{index}" for index in range(TRIAL_COUNT)]
    return sum(run_trial(cluster, key, is_control) for key in keys), TRIAL_COUNT


run_script(run_trials, "--shards", "2")

"""Bug 394: a client that sums DBSIZE over the shards that it knows misses the keys of an added shard.

--control leaves out the growth. With --named, the client's name ends in @sum@shard.
"""
import sys

from history_script import execute_until_success, run_script

KEY_COUNT = 100


def run_trials(cluster, is_control):
    connection = cluster.connect_node("a0")
    if "--named" in sys.argv[3:]:
        execute_until_success(connection, "CLIENT", "SETNAME", "counter@sum@shard")
    for index in range(KEY_COUNT):
        execute_until_success(connection, "SET", f"item:{index}", index)
    if not is_control:
        cluster.run_cluster_command("reshard", "--shards", "2")
    key_count = execute_until_success(connection, "DBSIZE")
    print(f"the only shard of the old slot map counts {key_count} of {KEY_COUNT} keys")
    return int(key_count < KEY_COUNT), 1


run_script(run_trials, "--regions", "1")

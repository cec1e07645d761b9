"""Bug 405: a later write gets the lower version if its key is in another shard.

The wall clocks of a1 and b1 lead by 2 s; --control gives them no offset.
"""
from gate_cluster import FaultCluster, run_script
from harness import ErrorReply

SHARD_0_KEY, SHARD_1_KEY = "bar", "foo"  # Slots 5061 and 12182.


def check_version_order(base_port, directory, is_control):
    wall_offsets = {} if is_control else {"a1": 2_000_000_000, "b1": 2_000_000_000}
    with FaultCluster(base_port, directory, "--shards", "2", wall_offsets=wall_offsets) as cluster:
        connection, differences = cluster.connect_node("a0"), []
        for index in range(20):
            first = connection.execute_command("CSET", SHARD_1_KEY, index)
            second = connection.execute_command("CSET", SHARD_0_KEY, index)
            if not isinstance(first, ErrorReply) and not isinstance(second, ErrorReply):
                differences.append((int(second[0], 16) - int(first[0], 16)) / 1e6)
        if not differences:
            raise RuntimeError("no pair of writes was acknowledged")
        failed_count = sum(difference < 0 for difference in differences)
        print(f"{failed_count} of {len(differences)} later writes have the lower version; "
              f"differences from {min(differences):.0f} to {max(differences):.0f} ms")
        return failed_count > 0


run_script(check_version_order)

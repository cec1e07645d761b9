"""Bug 902: while region c has round trips of 1 s, updates fail in regions a and b, whose link is healthy.

--control cuts c off instead.
"""
import time

import gate_cluster
import harness


def check_updates(base_port: int, directory: str, is_control: bool) -> bool:
    with harness.Cluster(base_port, directory, "--set", "warm_up=false") as cluster:
        cluster.set_links(["ac", "ca", "bc", "cb"], rtt_ms=1000, cut=is_control)
        time.sleep(12)
        connections = [cluster.connect_node(node_id) for node_id in ("a0", "b0")] * 3
        write_replies = [connection.execute_command("SET", "price", 1) for connection in connections]
        if set(write_replies) != {"OK"}:
            raise RuntimeError(f"a plain write failed: {write_replies=}")
        update_replies = [connection.execute_command("DECR", "stock") for connection in connections]
        print(f"{update_replies=}")
        return any(isinstance(reply, harness.ErrorReply) for reply in update_replies)


gate_cluster.run_script(check_updates)

"""Bug 900: CSET with ATTRIBUTES loses its deadline and sequence number behind an update of its key.

--control waits for the update's reply first.
"""
import time

import gate_cluster
import harness


def check_attributes(base_port: int, directory: str, is_control: bool) -> bool:
    with harness.Cluster(base_port, directory, "--set", "warm_up=false") as cluster:
        connection = cluster.connect_node("b0")
        update = ("CINCRBY", "key", 1, "DEADLINE", 10000)
        attributes = f"deadline={int(time.time() + 600) * 1000} sequence=9"
        write = ("CSET", "key", "new", "ATTRIBUTES", attributes, "DEADLINE", 10000)
        if is_control:
            replies = [connection.execute_command(*update), connection.execute_command(*write)]
        else:
            connection.socket.sendall(harness.encode_command(*update) + harness.encode_command(*write))
            replies = [connection.read_reply(), connection.read_reply()]
        if not all(isinstance(reply, list) for reply in replies):
            raise RuntimeError(f"a write failed: {replies=}")
        ttl_seconds = connection.execute_command("TTL", "key")
        older_write_reply = connection.execute_command("CSET", "key", "old", "SEQUENCE", 3)
        print(f"{ttl_seconds=} {older_write_reply=}")
        return ttl_seconds < 0 or isinstance(older_write_reply, list)


gate_cluster.run_script(check_attributes)

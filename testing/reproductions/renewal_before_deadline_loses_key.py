"""Bug 903: PERSIST that reaches the sequencer 150 ms before the deadline returned 0, and the key expired.

--control sends it 1 s before the deadline.
"""
import time

import gate_cluster
import harness


def check_renewal(base_port: int, directory: str, is_control: bool) -> bool:
    with harness.Cluster(base_port, directory, "--set", "warm_up=false") as cluster:
        connection = cluster.connect_node("b0")
        replies = []
        for _ in range(3):
            deadline_seconds = int(time.time()) + 4
            if connection.execute_command("SET", "cart", "item", "EXAT", deadline_seconds) != "OK":
                raise RuntimeError("SET failed")
            time.sleep(deadline_seconds - (1 if is_control else 0.15) - time.time())
            replies.append(connection.execute_command("PERSIST", "cart"))
        print(f"{replies=}")
        if any(isinstance(reply, harness.ErrorReply) for reply in replies):
            raise RuntimeError("PERSIST failed")
        return 0 in replies


gate_cluster.run_script(check_renewal)

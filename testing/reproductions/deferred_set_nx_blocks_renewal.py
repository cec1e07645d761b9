"""Bug 1751: a deferred SET NX holds back a renewal of its key on the same connection until the key has expired.

The renewal is sent 230 ms before the deadline, and a contender's SET NX 20 ms earlier.
Usage: SCRIPT BASE_PORT NEW_DIRECTORY [--control]. --control sends SET NX on another connection.
"""
import time

import gate_cluster
import harness

RENEWAL_LEAD_SECONDS = 0.23
CONTENDER_LEAD_SECONDS = 0.25
TRIAL_COUNT = 6


def check_renewal(base_port: int, directory: str, is_control: bool) -> bool:
    with harness.Cluster(base_port, directory, "--set", "warm_up=false") as cluster:
        holder = cluster.connect_node("b0")
        contender = cluster.connect_node("b0") if is_control else holder
        for _ in range(20):
            holder.execute_command("INCR", "warm-up")
        lost_count = 0
        for index in range(TRIAL_COUNT):
            key, deadline_seconds = f"lock:{index}", time.time() + 1.5
            if holder.execute_command("SET", key, "holder", "NX", "PXAT", int(deadline_seconds * 1000)) != "OK":
                raise RuntimeError(f"SET failed: {key=}")
            time.sleep(deadline_seconds - CONTENDER_LEAD_SECONDS - time.time())
            contender.send_command("SET", key, "contender", "NX", "PX", 5000)
            time.sleep(max(0, deadline_seconds - RENEWAL_LEAD_SECONDS - time.time()))
            holder.send_command("SET", key, "holder", "IFEQ", "holder", "PX", 5000)
            contender_reply, renewal_reply = contender.read_reply(), holder.read_reply()
            print(f"{contender_reply=} {renewal_reply=}")
            lost_count += renewal_reply is None
        return lost_count > TRIAL_COUNT // 2


gate_cluster.run_script(check_renewal)

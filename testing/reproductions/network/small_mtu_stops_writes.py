"""Bug 510: a hop that drops large datagrams stops the writes of a node that reports ready.

The router clamps TCP's MSS and silently drops datagrams above MTU (default 1200), as a VPN gateway can.
Expected: writes succeed. --control has the same MTU, with ICMP errors and fragments.
"""
import os
import secrets
import time

from deployment import Deployment, Writer, apply_rules, run_script, run_shell

MTU = int(os.environ.get("MTU", 1200))


def detect_fault(base_port, directory, is_control):
    with Deployment(base_port, directory) as deployment:
        for subnet, node_id in enumerate(deployment.node_ids, 1):
            # Without this, veth passes unsegmented packets to the router.
            run_shell("ip link set eth0 gso_max_segs 1", deployment.get_host_prefix(node_id))
            run_shell(f"ip route replace 10.0.{subnet}.0/24 dev {node_id}-link mtu lock {MTU}")
        if not is_control:
            apply_rules(f"""table ip gateway {{
                chain forward {{ type filter hook forward priority 0; tcp flags syn tcp option maxseg size set {MTU - 40}; }}
                chain prerouting {{ type filter hook prerouting priority 0; meta l4proto udp ip length > {MTU} counter drop; }}
            }}""")
        deployment.start_nodes()
        small_writer = Writer(lambda: deployment.connect_node("a0"), "small")
        time.sleep(2)
        for value_bytes in (1000, 1200, 2000, 10_000):
            # Even compressed, this takes at least value_bytes.
            value = secrets.token_hex(value_bytes)
            print(f"SET of {value_bytes} random bytes:", deployment.execute_command("a0", "SET", "large", value))
        rows = [part for index in range(100) for part in (index, "x" * (100 + index))]
        print("MSET of 100 rows:", deployment.execute_command("a0", "MSET", *rows))
        long_key = "k" * 1024
        deployment.execute_command("a0", "SET", long_key, "value")
        quorum_reply = deployment.execute_command("c0", "CGET", long_key, "QUORUM")
        print("quorum read of the longest key:", quorum_reply)
        time.sleep(6)
        if not is_control:
            dropped_count = int(run_shell("nft list chain ip gateway prerouting").split("packets")[1].split()[0])
            print(f"dropped_count={dropped_count}")
        status = deployment.check_status()
        small_writer.stop_writes()
        print(f"status --check exited with {status.returncode}:\n{status.stdout}")
        for node_id in deployment.node_ids:
            print(node_id, [deployment.execute_command(node_id, *command)
                            for command in (["HEALTH"], ["PING"], ["SET", node_id, "1"], ["GET", "small:1"])])
        print("GET of c0's write:", [deployment.execute_command(node_id, "GET", "c0") for node_id in deployment.node_ids])
        print("last log line of a0:", deployment.read_log("a0").splitlines()[-1])
        return small_writer.longest_gap_seconds > 5 or quorum_reply[0] != "value"


run_script(detect_fault)

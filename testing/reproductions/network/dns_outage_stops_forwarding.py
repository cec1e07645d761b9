"""Bug 511: failed lookups keep a node from forwarding to unchanged addresses.

Two shards. a0 has forwarded to shard 1. DNS then returns SERVFAIL, and the router drops a0's packets for 4 s.
Expected: a0 forwards again with the last addresses, as its replication links do.
With --silent, DNS does not answer at all, and a0 has 3 s instead of 15 to forward again.
"""
import sys
import time

from deployment import Deployment, apply_rules, run_script, wait_until
from dns_server import DnsServer

JDK_DNS_CACHE_SECONDS = 30
IS_SILENT = "--silent" in sys.argv


def detect_fault(base_port, directory, is_control):
    dns_server = DnsServer(directory)
    with Deployment(base_port, directory, shard_count=2, uses_hosts_file=False) as deployment:
        dns_server.addresses = deployment.addresses
        deployment.start_nodes()
        # The hash tag {b} is in shard 0, and {a} in shard 1.
        if wait_until(lambda: deployment.execute_command("a0", "SET", "{a}", "1") == "OK", 10) is None:
            raise RuntimeError("a0 does not forward before the trigger")
        if not is_control:
            dns_server.mode = "drop" if IS_SILENT else "servfail"
            time.sleep(JDK_DNS_CACHE_SECONDS + 1)
        print("forwarded GET before the packet loss:", deployment.execute_command("a0", "GET", "{a}"))
        apply_rules('table ip loss { chain forward { type filter hook forward priority 0; iifname "a0-link" drop; }; }')
        end_time = time.monotonic() + 4
        while time.monotonic() < end_time:
            deployment.execute_command("a0", "GET", "{a}")
        apply_rules("delete table ip loss")
        recovery_seconds = wait_until(lambda: deployment.execute_command("a0", "GET", "{a}") == "1",
                                      3 if IS_SILENT else 15)
        print(f"recovery_seconds={recovery_seconds}")
        for node_id, *command in (("a0", "GET", "{a}"), ("a1", "GET", "{a}"), ("a0", "SET", "{b}", "1"), ("a0", "PING")):
            print(node_id, *command, "->", deployment.execute_command(node_id, *command))
        return recovery_seconds is None


run_script(detect_fault)

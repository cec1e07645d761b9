"""Bug 514: a load balancer drops idle connections. Expected: the node's keepalive timer is at most 30 s."""
import os
import time

from deployment import Deployment, run_script, run_shell

ESTABLISHED_STATE, KEEPALIVE_TIMER_PREFIX = "01", "02:"


def detect_fault(base_port: int, directory: str, _is_control: bool) -> bool:
    with Deployment(base_port, directory, regions="a") as deployment:
        deployment.start_nodes()
        connection = deployment.connect_node("a0")
        time.sleep(1)
        table = run_shell("cat /proc/net/tcp*", deployment.get_host_prefix("a0"))
        timer_seconds = [int(fields[5].removeprefix(KEEPALIVE_TIMER_PREFIX), 16) / os.sysconf("SC_CLK_TCK")
                         for fields in map(str.split, table.splitlines())
                         if fields[3] == ESTABLISHED_STATE and fields[5].startswith(KEEPALIVE_TIMER_PREFIX)]
        connection.close_socket()
        print(f"timer_seconds={timer_seconds}")
        return max(timer_seconds) > 30


run_script(detect_fault)

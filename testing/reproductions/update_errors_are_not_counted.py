"""Bug 1361: `currant_request_errors_total` omits the errors that an update's evaluation returns.

Usage: SCRIPT BASE_PORT NEW_DIRECTORY [--control]

The control sends writes that get `ERR` for their options instead. The exit code is 1 if the bug shows.
"""
import http.client

from harness import Cluster, ErrorReply
from operator_deployment import print_log, run_script

METRICS_PORT_OFFSET = 900
REQUEST_COUNT = 20


def fetch_error_count(metrics_port: int, error_code: str) -> float:
    connection = http.client.HTTPConnection("127.0.0.1", metrics_port, timeout=30)
    connection.request("GET", "/metrics")
    lines = connection.getresponse().read().decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines
               if line.startswith("currant_request_errors_total{") and f'code="{error_code}"' in line)


def check_error_count(base_port: int, directory: str, is_control: bool) -> bool:
    metrics_port = base_port + METRICS_PORT_OFFSET
    command = ("CSET", "stock", 1, "DEADLINE", 0) if is_control else ("CINCRBY", "stock", -1, "MIN", 0, "DEADLINE", 20000)
    error_code = "ERR" if is_control else "CONFLICT"
    with Cluster(base_port, directory, "--regions", "1", "--set", "warm_up=false",
                 "--set", f"metrics_port={metrics_port}") as cluster:
        connection = cluster.connect_node("a0")
        replies = [connection.execute_command(*command) for _ in range(REQUEST_COUNT)]
        reply_count = sum(isinstance(reply, ErrorReply) and reply.startswith(error_code) for reply in replies)
        if reply_count == 0:
            raise RuntimeError(f"no reply has error_code={error_code}; the last is {replies[-1]}")
        metric_count = fetch_error_count(metrics_port, error_code)
        print_log(f"{reply_count} replies had {error_code}, and the metric counts {metric_count}")
        return metric_count == 0


run_script(check_error_count)

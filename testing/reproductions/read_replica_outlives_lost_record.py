"""Bug 411: a returning read replica serves rows that its voters lost together with its loss record.

west-0 misses two forced recoveries and 100 writes. It then is the only survivor of a third.
--control writes before west-0 stops, so that no write is lost.
"""
import shutil
from collections import Counter

from harness import ErrorReply
from operator_deployment import Deployment, print_log, run_script, wait_until

KEYS = ["key%d" % index for index in range(100)]
VOTER_IDS = ["east-0", "central-0", "west-0"]


def count_local_values(deployment, node_id):
    """Returns how many of KEYS have each value at `node_id`, once all reads succeed."""
    connection = deployment.connect_node(node_id)
    connection.execute_command("READONLY")

    def read_values():
        replies = [connection.execute_command("CGET", key, "CONFIDENCE", 1, "LOCAL") for key in KEYS]
        return None if any(isinstance(reply, ErrorReply) for reply in replies) else [reply[0] for reply in replies]

    values = wait_until(read_values, 30)
    connection.close_socket()
    if not values:
        raise RuntimeError(f"reads at {node_id} still fail after 30 s")
    return dict(Counter(values))


def run_trial(base_port, directory, is_control):
    settings = ["warm_up=false", "drain_delay_ms=0", "repair_rows_per_second=0"]
    with Deployment(base_port, directory, settings=settings) as deployment:
        def force_recovery(node_id):
            deployment.stop_nodes([node_id])
            shutil.rmtree(deployment.get_data_directory(node_id))
            deployment.start_node(node_id)
            if not wait_until(lambda: "1 of 2 peers" in deployment.send_command(node_id, "PING"), 60):
                raise RuntimeError(f"PING at {node_id} returns {deployment.send_command(node_id, 'PING')}")
            print_log("FORCERECOVERY:", deployment.send_command(node_id, "FORCERECOVERY"))
            deployment.require_serving([node_id])

        deployment.start_nodes()
        read_replica_id = deployment.add_node("add-read-replica", "east-0")
        deployment.start_nodes([read_replica_id])
        deployment.write_rows("west-0", dict.fromkeys(KEYS, "old"))
        if is_control:
            deployment.write_rows("west-0", dict.fromkeys(KEYS, "new"))
        deployment.stop_nodes(["west-0"])
        force_recovery("east-0")
        force_recovery("east-0")
        if not is_control:
            deployment.write_rows("east-0", dict.fromkeys(KEYS, "new"))

        print_log("before the loss:", count_local_values(deployment, read_replica_id))
        deployment.stop_nodes([read_replica_id, "central-0", "east-0"])
        shutil.rmtree(deployment.get_data_directory("central-0"))
        deployment.start_node("west-0")
        force_recovery("east-0")
        deployment.start_nodes(["central-0"])
        deployment.start_nodes([read_replica_id])
        results = {node_id: count_local_values(deployment, node_id) for node_id in [read_replica_id, *VOTER_IDS]}
        print_log(results)
        return any(result != {"new" if is_control else "old": len(KEYS)} for result in results.values())


run_script(run_trial)

"""Bug 199: one voter of a move's destination keeps the writes that a forced replacement at the source gave up.

east-0 copies the slots while east-1 lacks 500 writes. The peers of east-1 are replaced, and west-0 copies from it.
--restart kills east-0 during the replacement. --control lets east-1 receive the writes.
"""
import signal
import sys

from operator_deployment import Deployment, print_log, run_script, wait_until

KEYS = ["{a}%d" % index for index in range(500)]  # Slot 15495 is shard 1's.


def run_trial(base_port, directory, is_control):
    settings = ["warm_up=false", "drain_delay_ms=0", "repair_rows_per_second=0"]
    with Deployment(base_port, directory, shard_count=2, settings=settings) as deployment:
        def wait_for_field(node_id, name, expected):
            if not wait_until(lambda: deployment.read_info(node_id).get(name) == expected, 90, 0.01):
                raise RuntimeError(f"{name} of {node_id} is not {expected} after 90 s")

        deployment.start_nodes()
        deployment.write_rows("east-1", dict.fromkeys(KEYS, "old"))
        if not is_control:
            deployment.stop_nodes(["east-1"])
        deployment.write_rows("central-1", dict.fromkeys(KEYS, "new"))
        deployment.stop_nodes(["west-0"])
        deployment.start_reshard("--shards", "1")
        wait_for_field("east-0", "move_epoch", "1")
        wait_for_field("east-0", "move_copied_slots", "8192")
        # Without west-0, the source waits for a second before the handoff.
        deployment.stop_nodes(["central-1", "west-1"], signal.SIGKILL)
        if "--restart" in sys.argv:
            deployment.stop_nodes(["east-0"], signal.SIGKILL)
            deployment.start_node("east-0")
        deployment.start_nodes(["west-0"])
        if not is_control:
            deployment.start_node("east-1")
        deployment.start_nodes([deployment.add_node("replace-node", node_id, "--force") for node_id in ("central-1", "west-1")])
        results = []
        for node_id in deployment.list_node_ids(0):
            wait_for_field(node_id, "move_phase", "open")
            wait_for_field(node_id, "move_incomplete_slots", "0")
            results.append(deployment.compare_rows(node_id, dict.fromkeys(KEYS, "new"), "CONFIDENCE", 1))
            print_log(f"{node_id}: {results[-1]}")
        return any(result != results[0] for result in results) or not set(results[0]) <= {"equal", "different"}


run_script(run_trial)

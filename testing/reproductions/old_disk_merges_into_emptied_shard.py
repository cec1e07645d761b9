"""Bug 580: a voter returns with its disk from before the shard was started empty, and serves the old rows.

--control restarts that voter on its current disk.
"""
import shutil

from operator_deployment import Deployment, print_log, run_script

ROWS = {"key%d" % index: "old" for index in range(100)}


def run_trial(base_port, directory, is_control):
    with Deployment(base_port, directory, settings=["warm_up=false", "drain_delay_ms=0"]) as deployment:
        deployment.start_nodes()
        deployment.write_rows("west-0", ROWS)
        deployment.stop_nodes(deployment.list_node_ids())
        data_directory = deployment.get_data_directory("west-0")
        old_directory = shutil.move(data_directory, deployment.directory + "/old")
        shutil.rmtree(deployment.get_data_directory(""))
        shutil.rmtree(deployment.get_host_directory(""))
        deployment.start_erased_shard(0)

        deployment.stop_nodes(["west-0"])
        if not is_control:
            shutil.rmtree(data_directory)
            shutil.move(old_directory, data_directory)
        deployment.start_nodes(["west-0"])
        results = {node_id: deployment.compare_rows(node_id, ROWS, "CONFIDENCE", 1) for node_id in deployment.list_node_ids()}
        print_log(results)
        return any(result != {"missing": len(ROWS)} for result in results.values())


run_script(run_trial)

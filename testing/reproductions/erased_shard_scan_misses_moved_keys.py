"""Bug 723: after `cluster init --force`, an @shard scan no longer covers the slots that the shard gave up.

A client whose slot map is from before the reshard then misses the intact keys of shard 1. --control restarts shard 0 on its disk.
"""
import shutil

from operator_deployment import Deployment, print_log, run_script


def run_trial(base_port, directory, is_control):
    with Deployment(base_port, directory, region_count=1, settings=["warm_up=false", "drain_delay_ms=0"], options=["--no-tls"]) as deployment:
        deployment.start_nodes()
        deployment.write_rows("east-0", {"{a}": "value"})  # Slot 15495 moves to shard 1.
        deployment.reshard_cluster(2, 1)
        deployment.stop_nodes(["east-0"])
        if is_control:
            deployment.start_nodes(["east-0"])
        else:
            shutil.rmtree(deployment.get_data_directory("east-0"))
            deployment.start_erased_shard(0)
        connection = deployment.connect_node("east-0")
        connection.execute_command("CLIENT", "SETNAME", "indexer@shard")
        cursor, keys = None, []
        while cursor != "0":
            cursor, page = connection.execute_command("SCAN", cursor or "0")
            keys += page
        assert deployment.compare_rows("east-0", {"{a}": "value"}) == {"equal": 1}
        print_log(f"the scan of shard 0 returned {keys}, expected ['{{a}}']")
        return not keys


run_script(run_trial)

"""Bug 584: a voter that is restored together with its marker, as from a memory snapshot, votes with an old disk.

The snapshot is of east-0. It then saves a write with central-0 alone, is restored, and recovers with west-0 alone.
--control deletes the marker, as a reboot does.
"""
import shutil

from operator_deployment import Deployment, print_log, run_script


def run_trial(base_port, directory, is_control):
    with Deployment(base_port, directory, settings=["warm_up=false", "drain_delay_ms=0"]) as deployment:
        marker_directory = deployment.directory + "/markers"
        snapshot_directories = {deployment.get_data_directory("east-0"): deployment.directory + "/old-data",
                                marker_directory: deployment.directory + "/old-markers"}
        deployment.start_nodes()
        deployment.stop_nodes(["west-0", "east-0"])
        for source, snapshot in snapshot_directories.items():
            shutil.copytree(source, snapshot)
        deployment.start_nodes(["east-0"])
        deployment.write_rows("east-0", {"key": "value"})
        deployment.stop_nodes(["east-0", "central-0"])
        for source, snapshot in snapshot_directories.items():
            shutil.rmtree(source)
            if not (is_control and source == marker_directory):
                shutil.move(snapshot, source)

        deployment.start_node("east-0")
        deployment.start_node("west-0")
        if not deployment.wait_for_serving(["east-0", "west-0"], 60):
            deployment.start_nodes(["central-0"])
        reply = deployment.send_command("east-0", "CGET", "key", "QUORUM", "DEADLINE", 5000)
        print_log(f"QUORUM read at east-0: {reply}")
        return isinstance(reply, list) and reply[0] is None


run_script(run_trial)

"""Bug 432: FORCERECOVERY returned OK, but started no purged shard whose donors were lost during a voter's rebuild.

The command must start the shard, or return an error; `cluster init --force` must then start it. --control leaves the purge out.
"""
import glob
import shutil
import signal

from operator_deployment import Deployment, print_log, run_script, wait_until

DONOR_IDS = ["east-0", "central-0"]


def require_condition(description, condition, interval_seconds=0.1):
    if not wait_until(condition, 90, interval_seconds):
        raise RuntimeError(f"timeout while waiting until {description}")


def force_recovery(deployment, node_ids):
    """Returns whether all of `node_ids` serve."""
    for node_id in node_ids:
        deployment.send_command(node_id, "FORCERECOVERY")
    return all(deployment.send_command(node_id, "PING") == "PONG" for node_id in node_ids)


def start_rebuild(deployment):
    """Excludes west-0 by a forced recovery, and returns once it has set its disk aside."""
    deployment.stop_nodes(["west-0", *DONOR_IDS], signal.SIGKILL)
    shutil.rmtree(deployment.get_data_directory("central-0"))
    for node_id in DONOR_IDS:
        deployment.start_node(node_id)
    require_condition("the donors have caught up from each other",
                      lambda: all("caught up from 1" in deployment.send_command(node_id, "PING") for node_id in DONOR_IDS))
    require_condition("the donors serve", lambda: force_recovery(deployment, DONOR_IDS))
    deployment.start_node("west-0")
    data_directory = deployment.get_data_directory("west-0")
    require_condition("west-0 discards its disk",
                      lambda: glob.glob(f"{data_directory}/quarantine") or glob.glob(f"{data_directory}/*.damaged"), 0.001)


def run_trial(base_port, directory, is_control):
    settings = ["warm_up=false", "drain_delay_ms=0", "tombstone_retention_s=2"]
    with Deployment(base_port, directory, settings=settings) as deployment:
        deployment.start_nodes()
        deployment.write_rows("east-0", {"kept": "value", "deleted": "value"})
        if not is_control:
            deployment.send_command("east-0", "DEL", "deleted")
            require_condition("west-0 knows a purge", lambda: deployment.read_info("west-0")["purge_bound_seconds"] != "0")
        deployment.stop_nodes(["east-0"], signal.SIGKILL)
        deployment.write_rows("central-0", {"lost": "value"})
        start_rebuild(deployment)
        deployment.stop_nodes(DONOR_IDS, signal.SIGKILL)

        node_ids = ["west-0"]
        for donor_id in DONOR_IDS:
            node_ids.append(deployment.add_node("replace-node", donor_id, "--force"))
            deployment.start_node(node_ids[-1])
        require_condition("every voter recovers",
                          lambda: all("catching up" in deployment.send_command(node_id, "PING") for node_id in node_ids))
        replies = set()

        def send_overrides():
            replies.update(deployment.send_command(node_id, "FORCERECOVERY") for node_id in node_ids)
            return all(deployment.send_command(node_id, "PING") == "PONG" for node_id in node_ids)

        if wait_until(send_overrides, 8):
            return False
        print_log(replies, [deployment.send_command(node_id, "PING") for node_id in node_ids])
        if "OK" in replies:
            return not deployment.wait_for_serving(node_ids, 15)
        deployment.run_cluster_command("init", "--shard", "0", "--force").check_returncode()
        deployment.write_rows("west-0", {"later": "value"})
        return not glob.glob(deployment.get_data_directory("west-0") + "/rows-1.damaged/*")


def run_trials(base_port, directory, is_control):
    """A trial misses the trigger if the rebuild ends before the donors are killed."""
    return any(run_trial(base_port, f"{directory}/{index}", is_control) for index in range(2))


run_script(run_trials)

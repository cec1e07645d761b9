"""Bug 112: replaced voters whose hosts were installed again form a second cluster with the same cluster_id.

All three voters are replaced in turn. The old nodes lose their data disks, get the original conf/ again, and start.
--control keeps each host's conf/, which has a copy of the last topology.
"""
import re
import shutil
from pathlib import Path

from operator_deployment import Deployment, print_log, run_script, wait_until


def run_trial(base_port, directory, is_control):
    with Deployment(base_port, directory, settings=["warm_up=false", "drain_delay_ms=0"]) as deployment:
        deployment.start_nodes()
        replaced_ids = deployment.list_node_ids()
        deployment.write_rows("east-0", {"key": "before"})
        for node_id in replaced_ids:
            deployment.stop_nodes([node_id])
            deployment.start_nodes([deployment.add_node("replace-node", node_id)])
        for node_id in replaced_ids:
            shutil.rmtree(deployment.get_data_directory(node_id))
            for record_file in Path(deployment.get_data_directory("")).glob(f".{node_id}.started*"):
                record_file.unlink()
            if not is_control:
                shutil.rmtree(deployment.get_host_directory(node_id) + "/.started", ignore_errors=True)
            deployment.start_node(node_id)
        wait_until(lambda: deployment.processes["east-0"].poll() or re.search("PONG|cluster init", deployment.send_command("east-0", "PING")), 40, 1)
        read_reply = deployment.send_command("east-0", "CGET", "key", "QUORUM", "DEADLINE", 5000)
        write_reply = deployment.send_command("east-0", "CSET", "key", "after", "DEADLINE", 5000)
        final_reply = deployment.send_command(deployment.list_node_ids()[0], "CGET", "key", "QUORUM", "DEADLINE", 5000)
        print_log(f"replaced node: read_reply={read_reply}, write_reply={write_reply}; its successor: {final_reply}")
        is_stale = isinstance(read_reply, list) and read_reply[0] != "before"
        return is_stale or isinstance(write_reply, list) and final_reply[0] == "before"


run_script(run_trial)

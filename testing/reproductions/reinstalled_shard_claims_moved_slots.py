"""Bug 192: shard 0, installed again from the conf/ of before a reshard, answers for slots that have moved.

--control keeps the host's conf/, which has a copy of the last topology. --running leaves shard 1 running, and also runs
`cluster init` with the outdated topology.
"""
import re
import shutil
import sys
from pathlib import Path

from operator_deployment import Deployment, print_log, run_script, wait_until


def run_trial(base_port, directory, is_control):
    with Deployment(base_port, directory, region_count=1, settings=["warm_up=false", "drain_delay_ms=0"]) as deployment:
        deployment.start_nodes()
        deployment.reshard_cluster(2, 1)
        deployment.write_rows("east-1", {"{a}": "value"})  # Slot 15495 is shard 1's.
        deployment.stop_nodes(["east-0"] if "--running" in sys.argv else ["east-0", "east-1"])
        shutil.rmtree(deployment.get_data_directory("east-0"))
        for record_file in Path(deployment.get_data_directory("")).glob(".east-0.started*"):
            record_file.unlink()
        if not is_control:
            shutil.rmtree(deployment.get_host_directory("east-0") + "/.started")
        deployment.start_node("east-0")
        if "--running" in sys.argv:
            result = deployment.run_cluster_command("init", topology_file=deployment.get_host_directory("east-0") + "/topology.json")
            print_log(f"cluster init exited with {result.returncode}: {result.stderr.strip()}")
        if not wait_until(lambda: re.search("PONG|cluster init", deployment.send_command("east-0", "PING")), 60):
            raise RuntimeError(f"PING at east-0 returns {deployment.send_command('east-0', 'PING')}")
        reply = deployment.send_command("east-0", "CGET", "{a}", "QUORUM", "DEADLINE", 5000)
        print_log(f"QUORUM read of shard 1's key at east-0: {reply}")
        return isinstance(reply, list) and reply[0] is None


run_script(run_trial)

"""Bug 392: an import resumes on a cluster that was erased and kept its cluster_id, skips rows, and exits with 0.

An error that names --restart is accepted. --control restarts the node with its data.
"""
import shutil
import subprocess
from pathlib import Path

from harness import LAUNCHER
from operator_deployment import Deployment, run_script, wait_until

ROW_COUNT = 5000


def detect_skipped_rows(base_port, directory, is_control):
    with Deployment(base_port, directory, region_count=1, settings=["warm_up=false", "drain_delay_ms=0"]) as deployment:
        deployment.start_nodes()
        input_path = Path(deployment.directory, "rows.csv")
        input_path.write_text("key,value\n" + "".join(f"item:{index},imported\n" for index in range(ROW_COUNT)))
        command = [LAUNCHER, "import", input_path, "--address", deployment.addresses["east-0"],
                   "--password-file", deployment.conf_directory + "/client.password", "--ca-file", deployment.conf_directory + "/ca.crt",
                   "--checkpoint-dir", deployment.directory + "/checkpoints"]
        with subprocess.Popen(command + ["--rate", "200"]) as importer:
            assert wait_until(lambda: deployment.send_command("east-0", "GET", "item:600") == "imported", 60), "no import"
            importer.kill()
        deployment.stop_nodes(["east-0"])
        if not is_control:
            shutil.rmtree(deployment.get_data_directory(""))
            shutil.rmtree(deployment.get_host_directory("east-0"))
        deployment.start_nodes()
        rerun = subprocess.run(command, capture_output=True, text=True, timeout=240)
        key_count = deployment.send_command("east-0", "DBSIZE")
        print(f"exit code {rerun.returncode}, {key_count} of {ROW_COUNT} keys: {rerun.stderr}")
        assert "resuming" in rerun.stderr, "the second run did not resume"
        assert rerun.returncode == 0 or (not is_control and "Pass --restart" in rerun.stderr), "unexpected error"
        return rerun.returncode == 0 and key_count < ROW_COUNT


run_script(detect_skipped_rows)

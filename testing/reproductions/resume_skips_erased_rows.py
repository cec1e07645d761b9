"""Bugs 392 and 450: an import resumes after its shard has lost confirmed rows, skips them, and exits with 0.

One voter misses the newer rows, and the other two then lose their disks. An error that names --restart is accepted.
--control keeps one of those disks.
"""
import shutil
import signal
import subprocess
from pathlib import Path

from harness import LAUNCHER
from operator_deployment import Deployment, run_script, wait_until

ROW_COUNT = 3000


def detect_skipped_rows(base_port, directory, is_control):
    with Deployment(base_port, directory, settings=["warm_up=false", "drain_delay_ms=0"]) as deployment:
        deployment.start_nodes()
        emptied_id, missing_id, lagging_id = deployment.list_node_ids()
        input_path = Path(deployment.directory, "rows.csv")
        input_path.write_text("key,value\n" + "".join(f"{{item}}{index},imported\n" for index in range(ROW_COUNT)))
        command = [LAUNCHER, "import", input_path, "--address", deployment.addresses[emptied_id],
                   "--password-file", deployment.conf_directory + "/client.password", "--ca-file", deployment.conf_directory + "/ca.crt",
                   "--checkpoint-dir", deployment.directory + "/checkpoints"]

        def wait_for_row(index):
            assert wait_until(lambda: deployment.send_command(emptied_id, "GET", f"{{item}}{index}") == "imported", 60), "no import"

        def force_recovery():
            for node_id in (emptied_id, lagging_id):
                deployment.send_command(node_id, "FORCERECOVERY")
            return deployment.wait_for_serving([emptied_id, lagging_id], 3)

        with subprocess.Popen(command + ["--rate", "200"]) as importer:
            try:
                wait_for_row(400)
                deployment.stop_nodes([lagging_id], signal.SIGKILL)
                wait_for_row(1200)
            finally:
                importer.kill()
        deployment.stop_nodes([emptied_id, missing_id], signal.SIGKILL)
        shutil.rmtree(deployment.get_data_directory(emptied_id))
        for node_id in [emptied_id, lagging_id] + [missing_id] * is_control:
            deployment.start_node(node_id)
        assert is_control or wait_until(force_recovery, 60), "the forced recovery did not end"
        deployment.require_serving([emptied_id, lagging_id])
        rerun = subprocess.run(command, capture_output=True, text=True, timeout=240)
        key_count = deployment.send_command(emptied_id, "DBSIZE")
        print(f"exit code {rerun.returncode}, {key_count} of {ROW_COUNT} keys: {rerun.stderr}")
        assert "resuming" in rerun.stderr, "the second run did not find the first"
        assert rerun.returncode == 0 or (not is_control and "Pass --restart" in rerun.stderr), "unexpected error"
        return rerun.returncode == 0 and key_count < ROW_COUNT


run_script(detect_skipped_rows)

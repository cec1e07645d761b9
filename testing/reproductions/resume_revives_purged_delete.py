"""Bug 14: a resumed import must not revive a key whose later delete was purged.

An error that names the purge is accepted; exit code 0 requires every other row. --control sets purge_tombstones=false.
"""
import hashlib
import json
import subprocess
import time

from harness import LAUNCHER, Cluster
from history_script import execute_until_success
from operator_deployment import run_script, wait_until

ROW_COUNT = 5000


def read_confirmed_row_count(cluster, connection):
    with open(cluster.directory + "/rows.csv", "rb") as input_file:
        key = b"\xff\x00currant-job:checkpoint:content:" + hashlib.sha256(input_file.read()).hexdigest().encode()
    checkpoint = execute_until_success(connection, "GET", key)
    return json.loads(checkpoint)["confirmedRowCount"] if checkpoint else 0


def detect_revived_key(base_port, directory, is_control):
    settings = ("--set", "tombstone_retention_s=2", "--set", f"purge_tombstones={str(not is_control).lower()}")
    with Cluster(base_port, directory, *settings) as cluster:
        input_path = cluster.directory + "/rows.csv"
        with open(input_path, "w") as input_file:
            input_file.write("key,value\n" + "".join(f"item:{index},imported\n" for index in range(ROW_COUNT)))
        command = [LAUNCHER, "import", input_path, "--address", cluster.get_node("a0")["addresses"]["a"],
                   "--checkpoint-dir", cluster.directory + "/checkpoints"]
        connection = cluster.connect_node("a0")
        with subprocess.Popen(command + ["--rate", "200"]) as importer:
            assert wait_until(lambda: read_confirmed_row_count(cluster, connection), 60, 0.02), "no row was confirmed"
            row_index = read_confirmed_row_count(cluster, connection) + 20
            key = f"item:{row_index}"
            assert wait_until(lambda: connection.execute_command("GET", key) == "imported", 60, 0.02), f"{key} is missing"
            importer.kill()
        assert read_confirmed_row_count(cluster, connection) <= row_index, f"the checkpoint has passed row_index={row_index}"
        delete_version = execute_until_success(connection, "CDEL", key)[0]
        if is_control:
            time.sleep(6)
        else:
            assert wait_until(lambda: execute_until_success(connection, "CGET", key, "CONFIDENCE", 1)[1] != delete_version,
                              60), "the tombstone was not purged"
        rerun = subprocess.run(command, capture_output=True, text=True, timeout=240)
        print(f"exit code {rerun.returncode}: {rerun.stderr}")
        assert "resuming" in rerun.stderr, "the second run did not resume"
        assert rerun.returncode == 0 or (not is_control and rerun.returncode == 1 and "tombstones were purged" in rerun.stderr)
        omits_rows = rerun.returncode == 0 and execute_until_success(connection, "DBSIZE") < ROW_COUNT - 1
        value = execute_until_success(connection, "CGET", key, "QUORUM")[0]
        print(f"{key}: value={value!r}, expected None; omits_rows={omits_rows}")
        return value is not None or omits_rows


run_script(detect_revived_key)

"""Bugs 17 and 503: a rerun that shares no local state with the interrupted import starts over, and replaces live writes.

--pipe gives the rows to both runs through a pipe. --reshard adds two shards between them. --control shares the state directory.
"""
import os
import subprocess
import sys
from pathlib import Path

from harness import LAUNCHER, Cluster
from history_script import execute_until_success
from operator_deployment import run_script, wait_until

ROW_COUNT = 2000


def start_import(cluster, state_name, *options):
    state_directory = Path(cluster.directory, state_name)
    state_directory.mkdir(exist_ok=True)
    rows = "key,value\n" + "".join(f"item:{index},imported\n" for index in range(ROW_COUNT))
    input_path = Path(cluster.directory, "rows.csv")
    input_path.write_text(rows)
    importer = subprocess.Popen(
        [LAUNCHER, "import", "-" if "--pipe" in sys.argv else input_path,
         "--address", cluster.get_node("a0")["addresses"]["a"], *options],
        env=dict(os.environ, XDG_STATE_HOME=str(state_directory), CURRANT_JAVA_OPTIONS=f"-Djava.io.tmpdir={state_directory}"),
        stdin=subprocess.PIPE, text=True)
    importer.stdin.write(rows)
    importer.stdin.close()
    return importer


def detect_replaced_write(base_port, directory, is_control):
    with Cluster(base_port, directory, "--regions", "1") as cluster:
        connection = cluster.connect_node("a0")
        with start_import(cluster, "first", "--rate", "200") as importer:
            assert wait_until(lambda: connection.execute_command("GET", "item:400") == "imported", 60), "item:400 is missing"
            importer.kill()
        execute_until_success(connection, "SET", "item:0", "live")
        if "--reshard" in sys.argv:
            cluster.run_cluster_command("reshard", "--shards", "3")
        assert start_import(cluster, "first" if is_control else "second").wait(240) == 0, "the rerun failed"
        values = execute_until_success(connection, "MGET", *(f"item:{index}" for index in range(ROW_COUNT)))
        print(f"item:0: value={values[0]!r}, expected 'live'; {values.count('imported')} rows are imported")
        return values != ["live"] + ["imported"] * (ROW_COUNT - 1)


run_script(detect_replaced_write)

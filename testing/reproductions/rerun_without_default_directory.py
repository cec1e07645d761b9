"""Bug 17: an import that cannot write the default checkpoint directory must stop a rerun with another --checkpoint-dir.

--control makes the default directory writable.
"""
import os
import subprocess

from harness import LAUNCHER, Cluster
from history_script import execute_until_success
from operator_deployment import run_script, wait_until


def detect_replaced_write(base_port, directory, is_control):
    with Cluster(base_port, directory) as cluster:
        input_path = os.path.abspath(cluster.directory + "/rows.csv")
        with open(input_path, "w") as input_file:
            input_file.write("key,value\n" + "".join(f"item:{index},imported\n" for index in range(5000)))
        # Not even root can create a directory below a regular file.
        environment = dict(os.environ, XDG_STATE_HOME=cluster.directory if is_control else input_path,
                           CURRANT_JAVA_OPTIONS="-Djava.io.tmpdir=" + cluster.directory)
        command = [LAUNCHER, "import", input_path, "--address", cluster.get_node("a0")["addresses"]["a"], "--checkpoint-dir"]
        connection = cluster.connect_node("a0")
        with subprocess.Popen(command + [cluster.directory + "/first", "--rate", "200"], env=environment) as importer:
            assert wait_until(lambda: connection.execute_command("GET", "item:100") == "imported", 60), "item:100 is missing"
            importer.kill()
        execute_until_success(connection, "SET", "item:0", "live")
        exit_codes = [subprocess.run(command + [cluster.directory + name], env=environment, timeout=240).returncode
                      for name in ("/second", "/first")]
        assert exit_codes[1] == 0, "the run with the first directory did not resume"
        value = execute_until_success(connection, "CGET", "item:0", "QUORUM")[0]
        print(f"exit_codes={exit_codes}; item:0: value={value!r}, expected 'live'")
        return value != "live"


run_script(detect_replaced_write)

"""Bug 1504: in the Java client of 0.3.0, an update that gets CONFLICT overtakes its session's earlier write.

Usage: SCRIPT BASE_PORT DIRECTORY CLIENT_LIBRARY_DIRECTORY

CLIENT_LIBRARY_DIRECTORY has the jars of 0.3.0, or as the control those of this release. `java` must be a JDK 25.
The exit code is 1 if the bug shows.
"""
import os
import signal
import subprocess
import sys
import time

import gate_cluster
import harness

PAUSE_SECONDS = 0.7
REORDERED_EXIT_CODE = 3
CLIENT_SOURCE = os.path.join(os.path.dirname(os.path.abspath(__file__)), "RestockAndPurchase.java")


def check_call_order(base_port: int, directory: str, _is_control: bool) -> bool:
    with harness.Cluster(base_port, directory) as cluster:
        command = ["java", "-cp", sys.argv[3] + "/*", CLIENT_SOURCE, cluster.get_node("b0")["addresses"]["b"]]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as client:
            for line in client.stdout:
                if line.strip() == "pause":
                    cluster.signal_node("b0", signal.SIGSTOP)
                    time.sleep(PAUSE_SECONDS)
                    cluster.signal_node("b0", signal.SIGCONT)
                else:
                    print(line, end="")
        if client.returncode not in (0, REORDERED_EXIT_CODE):
            raise RuntimeError(f"the client failed with exit code {client.returncode}")
        return client.returncode == REORDERED_EXIT_CODE


gate_cluster.run_script(check_call_order)

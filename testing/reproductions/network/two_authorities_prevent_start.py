"""Bug 513: a node cannot start with the old and the new authority in ca.crt.

The next CA is appended to conf/ca.crt, which nodes and `./currant` both read. Expected: a restarted node serves.
--control keeps the bundle in a separate file for clients, and completes the rotation with a rolling restart.
"""
import shutil

from deployment import LAUNCHER, Deployment, run_script, run_shell, stop_java_client, wait_until


def detect_fault(base_port, directory, is_control):
    with Deployment(base_port, directory) as deployment:
        deployment.start_nodes()
        run_shell(f"cd {directory}; {LAUNCHER} cluster secrets --output-dir next 2>&1;"
                  "cat conf/ca.crt next/ca.crt >bundle.crt")
        deployment.ca_file = directory + "/bundle.crt"
        java_client = deployment.start_java_client()
        if is_control:
            run_shell(f"cd {directory}; cp next/ca.crt next/ca.key conf/")
        else:
            shutil.copy(deployment.ca_file, deployment.config_directory + "/ca.crt")
        for node_id in reversed(deployment.node_ids):
            deployment.stop_node(node_id)
            deployment.start_node(node_id)
            process = deployment.processes[node_id]
            wait_until(lambda: process.poll() is not None or deployment.execute_command(node_id, "PING") == "PONG", 30)
            if process.poll() is not None:
                print(f"{node_id} exited with {process.poll()}:", deployment.read_log(node_id)[-300:])
                return True
            deployment.require_ready()
        counters = stop_java_client(java_client)
        return counters["wrong_count"] or counters["longest_gap_ms"] > 2000 or deployment.check_status().returncode


run_script(detect_fault)

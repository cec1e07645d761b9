"""Bug 1640: a changes cursor becomes valid again once an erased shard's slots have moved.

Usage: SCRIPT BASE_PORT NEW_DIRECTORY [--control]

Shard 1 is erased and started with `cluster init --force`, and then `cluster reshard --shards 1`
removes it. --control omits the reshard. The exit code is 1 if `export --since` succeeds although
its reader keeps keys that the cluster lacks.
"""
import json
import shutil
import signal
import subprocess

from harness import LAUNCHER
from operator_deployment import Deployment, print_log, run_script


def run_export(deployment: Deployment, mirror: dict[str, str], *options: str,
               node_id: str = "east-0") -> subprocess.CompletedProcess:
    """Applies the exported rows to `mirror` if the export succeeds."""
    output_file = deployment.directory + "/rows.jsonl"
    result = subprocess.run(
        [LAUNCHER, "export", output_file, *options, "--address", deployment.addresses[node_id],
         "--password-file", deployment.conf_directory + "/read-only.password",
         "--ca-file", deployment.conf_directory + "/ca.crt"], capture_output=True, text=True, timeout=150)
    print_log(f"export exit_code={result.returncode}:", (result.stdout + result.stderr).strip()[:200])
    if result.returncode == 0:
        with open(output_file) as rows:
            for row in map(json.loads, rows):
                if row.get("deleted"):
                    mirror.pop(row["key"], None)
                else:
                    mirror[row["key"]] = row["value"]
    return result


def run_trial(base_port: int, directory: str, is_control: bool) -> bool:
    with Deployment(base_port, directory, shard_count=2, settings=["warm_up=false"]) as deployment:
        deployment.start_nodes()
        deployment.write_rows("east-0", {f"item:{index}": "in stock" for index in range(1000)})
        mirror: dict[str, str] = {}
        cursor_path = deployment.directory + "/cursor"
        run_export(deployment, mirror, "--cursor-file", cursor_path).check_returncode()
        with open(cursor_path) as cursor_file:
            cursor = cursor_file.read().strip()

        erased_ids = deployment.list_node_ids(1)
        deployment.stop_nodes(erased_ids, signal.SIGKILL)
        for node_id in erased_ids:
            shutil.rmtree(deployment.get_data_directory(node_id))
        deployment.start_erased_shard(1)
        if not is_control:
            deployment.reshard_cluster(1)

        result = run_export(deployment, mirror, "--since", cursor)
        if "the cursor has expired" in result.stderr:
            return False
        result.check_returncode()
        counts = deployment.compare_rows("east-0", mirror)
        print_log("the mirror's keys in the cluster:", counts)
        return "missing" in counts


if __name__ == "__main__":
    run_script(run_trial)

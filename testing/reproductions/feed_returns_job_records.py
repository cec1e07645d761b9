"""Bug 725: after a reshard has removed a shard, the changes feed returns the reserved keys of an import's job record.

--control omits the reshard.
"""
import subprocess
from pathlib import Path

from harness import LAUNCHER
from operator_deployment import Deployment, print_log, run_script


def run_trial(base_port, directory, is_control):
    with Deployment(base_port, directory, shard_count=2, region_count=1, settings=["warm_up=false", "drain_delay_ms=0"], options=["--no-tls"]) as deployment:
        deployment.start_nodes()
        options = ["--address", deployment.addresses["east-0"], "--password-file", deployment.conf_directory + "/client.password"]
        cursor_path = Path(deployment.directory, "cursor")

        def run_tool(*arguments, piped_text=""):
            return subprocess.run([LAUNCHER, *arguments, *options], input=piped_text, capture_output=True, text=True, check=True, timeout=120).stdout

        run_tool("export", "-", "--cursor-file", cursor_path)
        run_tool("import", "-", "--checkpoint-dir", deployment.directory + "/keys", piped_text="key,value\nitem,imported\n")
        if not is_control:
            deployment.reshard_cluster(1)
        lines = set(run_tool("export", "-", "--format", "jsonl", "--since", cursor_path.read_text().strip(), "--cursor-file", deployment.directory + "/next").splitlines())
        extra_lines = [line for line in lines if '"item"' not in line]
        assert len(lines) == len(extra_lines) + 1, "the feed lacks the imported row"
        print_log(f"the feed has {len(extra_lines)} keys that no client wrote: {extra_lines[:1]}")
        return bool(extra_lines)


run_script(run_trial)

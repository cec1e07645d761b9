"""Bug 724: a changes cursor stays valid after `cluster init --force`, so its reader keeps keys that no longer exist.

The reader also misses an acknowledged delete. --control restarts the shard on its disk.
"""
import pathlib
import shutil

from harness import ErrorReply
from operator_deployment import Deployment, print_log, run_script


def apply_changes(deployment, cursor, rows):
    """Updates the dict `rows` until the feed is caught up. Returns the next cursor, or the error."""
    while True:
        reply = deployment.send_command("east-0", "CHANGES", cursor, "DEADLINE", 5000)
        if isinstance(reply, ErrorReply):
            return reply
        cursor, is_caught_up, changes, _ = reply
        rows.update({key: value for key, value, _ in changes})
        if is_caught_up:
            return cursor


def run_trial(base_port, directory, is_control):
    with Deployment(base_port, directory, region_count=2, settings=["warm_up=false", "drain_delay_ms=0"], options=["--no-tls"]) as deployment:
        deployment.start_nodes()
        rows = {}
        cursor = apply_changes(deployment, "NOW", rows)
        deployment.write_rows("east-0", {"kept": "value", "deleted": "value"})
        cursor = apply_changes(deployment, cursor, rows)
        assert len(rows) == 2 and deployment.send_command("east-0", "DEL", "deleted") == 1
        node_ids = deployment.list_node_ids(0)
        deployment.stop_nodes(node_ids)
        if is_control:
            deployment.start_nodes(node_ids)
        else:
            for node_id in node_ids:
                shutil.rmtree(deployment.get_data_directory(node_id))
            # Bug 1324: on reinstalled hosts, no marker shows that a disk was lost.
            for marker_file in pathlib.Path(deployment.directory, "markers").iterdir():
                marker_file.unlink()
            deployment.start_erased_shard(0)
        cursor = apply_changes(deployment, cursor, rows)
        if isinstance(cursor, ErrorReply):
            assert "the cursor has expired" in cursor, cursor
            return False
        expected_rows = {key: deployment.send_command("east-0", "GET", key) for key in rows}
        print_log(f"the caught-up reader has {rows}, and the cluster has {expected_rows}")
        return rows != expected_rows


run_script(run_trial)

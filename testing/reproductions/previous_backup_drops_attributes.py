"""Bug 920: `backup` of release 0.2.0 exits with 0, but omits deadlines and sequence numbers.

Usage: SCRIPT BASE_PORT DIRECTORY PREVIOUS_LAUNCHER [--control]

--control takes the backup with this release. The exit code is 1 if the bug shows.
"""
import subprocess
import sys

from harness import LAUNCHER, Cluster, ErrorReply


def is_backup_incomplete(base_port: str, directory: str, backup_launcher: str) -> bool:
    with Cluster(base_port, directory, "--set", "warm_up=false") as cluster:
        connection = cluster.connect_node("a0")
        for command in (["SET", "price", "5", "EX", 1000], ["CSET", "offer", "new", "SEQUENCE", 5]):
            reply = connection.execute_command(*command)
            if isinstance(reply, ErrorReply):
                raise RuntimeError(f"command={command} reply={reply}")
        arguments = [cluster.directory + "/shop.backup", "--address", cluster.get_node("a0")["addresses"]["a"]]
        backup = subprocess.run([backup_launcher, "backup", *arguments], check=False)
        comparison = subprocess.run([LAUNCHER, "restore", *arguments, "--compare-only"], check=False)
        print(f"backup_exit_code={backup.returncode} comparison_exit_code={comparison.returncode}")
        return backup.returncode == 0 and comparison.returncode != 0


if __name__ == "__main__":
    sys.exit(is_backup_incomplete(sys.argv[1], sys.argv[2], LAUNCHER if "--control" in sys.argv else sys.argv[3]))

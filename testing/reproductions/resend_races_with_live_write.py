"""A resumed import reads a key and then resends its row, which must not replace a write between the two.

An import is killed and resumed. While it settles its reserved rows, a client writes some of their keys once.
--control makes those writes before the second run.
"""
import random
import subprocess
import sys
import time
import traceback

from harness import LAUNCHER, Cluster

ROW_COUNT = 60_000
LIVE_BATCH_KEY_COUNT = 200


def count_lost_writes(base_port, directory, is_control):
    with Cluster(base_port, directory) as cluster:
        keys = [f"item:{index}" for index in range(ROW_COUNT)]
        input_path = cluster.directory + "/rows.csv"
        with open(input_path, "w") as input_file:
            input_file.write("key,value\n" + "".join(f"{key},imported\n" for key in keys))
        command = [LAUNCHER, "import", input_path, "--address", cluster.get_node("a0")["addresses"]["a"],
                   "--checkpoint-dir", cluster.directory + "/checkpoints"]
        connection = cluster.connect_node("a0")
        with subprocess.Popen(command + ["--rate", "1"]) as importer:
            while importer.poll() is None and connection.execute_command("GET", keys[0]) != "imported":
                time.sleep(0.05)
            importer.kill()
        unwritten_keys, live_keys = random.Random(1).sample(keys[1000:], ROW_COUNT // 2), []

        def write_live_batch():
            batch = [unwritten_keys.pop() for _ in range(LIVE_BATCH_KEY_COUNT)]
            if connection.execute_command("MSET", *(part for key in batch for part in (key, "live"))) == "OK":
                live_keys.extend(batch)
            else:
                time.sleep(0.1)

        while is_control and unwritten_keys:
            write_live_batch()
        with subprocess.Popen(command) as importer:
            while importer.poll() is None and connection.execute_command("GET", keys[999]) != "imported":
                time.sleep(0.01)
            while importer.poll() is None and unwritten_keys:
                write_live_batch()
        if importer.returncode != 0:
            raise RuntimeError(f"import exited with {importer.returncode}")
        lost_count = sum(connection.execute_command("GET", key) == "imported" for key in live_keys)
        print(f"{lost_count} of {len(live_keys)} acknowledged writes lost to a resent row")
        return lost_count


try:
    exit_code = 1 if count_lost_writes(int(sys.argv[1]), sys.argv[2], "--control" in sys.argv) else 0
except Exception:
    traceback.print_exc()
    exit_code = 2
sys.exit(exit_code)

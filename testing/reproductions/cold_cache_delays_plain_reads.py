"""Bugs 1400 and 1462: plain reads on one multiplexed connection fall behind at a voter that is not ready.

Usage: SCRIPT BASE_PORT NEW_DIRECTORY [--control] [--rebuild | --freeze]

An LD_PRELOAD shim limits a node's loader threads to about 800 rows/s, and slows its cache fill. Half of the reads are
of 100 hot keys. By default the only node restarts. With --rebuild, voter a0 of three regions loses its disk beside a
warm read replica. With --freeze it stops for 8 s, on a normal disk. The control omits the fault. The exit code is 1 if
p99 in the last 10 s exceeds 0.3 s, or if a read fails beside a read replica. It measures time, and needs cc.
"""
import collections
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time

from harness import Cluster, Connection, ErrorReply, encode_command
from operator_deployment import run_script, wait_until

SHIM_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>
ssize_t pread(int descriptor, void *buffer, size_t size, off_t offset) {
  static ssize_t (*real_pread)(int, void *, size_t, off_t);
  char name[16] = "";
  if (!real_pread) real_pread = dlsym(RTLD_NEXT, "pread");
  prctl(PR_GET_NAME, name);
  if (strstr(name, "currant-loader")) usleep(20000);
  if (strstr(name, "cache-w")) usleep(20000 + size * 2);
  return real_pread(descriptor, buffer, size, offset);
}
ssize_t pread64(int descriptor, void *buffer, size_t size, off_t offset) { return pread(descriptor, buffer, size, offset); }
"""
ROW_COUNT = 150_000
READS_PER_SECOND = int(os.environ.get("READS_PER_SECOND", 10_000))
WRITES_PER_SECOND = int(os.environ.get("WRITES_PER_SECOND", 1000))
DURATION_SECONDS = 20
FREEZE_SECONDS = 8
MAX_P99_SECONDS = 0.3

# The scheduled send time from the start, the latency, and whether the command succeeded.
Result = tuple[float, float, bool]


def read_info(cluster: Cluster, node_id: str) -> dict[str, str]:
    lines = cluster.connect_node(node_id).execute_command("INFO").splitlines()
    return dict(line.split(":", 1) for line in lines if ":" in line)


def is_serving(cluster: Cluster) -> bool:
    try:
        return read_info(cluster, "a0")["replica_state"].lower() == "serving"
    except OSError:
        return False


def store_rows(cluster: Cluster) -> None:
    connection = cluster.connect_node("a0")
    for start in range(0, ROW_COUNT, 1000):
        words = [word for index in range(start, start + 1000) for word in (f"row:{index}", os.urandom(450).hex())]
        reply = connection.execute_command("CMSET", 1000, *words, "BULK", "DEADLINE", 20000)
        if isinstance(reply, ErrorReply):
            raise RuntimeError(f"CMSET at row {start} returned {reply}")


def send_open_loop(connection: Connection, commands: list[bytes], commands_per_second: int) -> list[Result]:
    start_time = time.monotonic()

    def send_commands() -> None:
        sent_count = 0
        while sent_count < len(commands) and time.monotonic() < start_time + DURATION_SECONDS + 5:
            due_count = int((time.monotonic() - start_time) * commands_per_second) + 1
            connection.socket.sendall(b"".join(commands[sent_count:due_count]))
            sent_count = due_count
            time.sleep(0.001)

    threading.Thread(target=send_commands, daemon=True).start()
    results: list[Result] = []
    for index in range(len(commands)):
        is_in_time = time.monotonic() < start_time + DURATION_SECONDS + 5
        succeeded = is_in_time and not isinstance(connection.read_reply(), ErrorReply)
        send_seconds = index / commands_per_second
        results.append((send_seconds, time.monotonic() - start_time - send_seconds, succeeded))
    return results


def compute_p99(results: list[Result]) -> float:
    return sorted(latency for _, latency, _ in results)[len(results) * 99 // 100]


def restart_with_slow_disk(cluster: Cluster, erases_disk: bool) -> None:
    shim_path = cluster.directory + "/slow_pread.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-x", "c", "-o", shim_path, "-", "-ldl"],
                   input=SHIM_SOURCE, text=True, check=True)
    if erases_disk:
        cluster.signal_node("a0")
        time.sleep(1)
        shutil.rmtree(cluster.get_node("a0")["data_directory"])
    else:
        cluster.run_cluster_command("stop")
    os.environ["LD_PRELOAD"] = shim_path
    cluster.run_cluster_command(*(["start-node", "a0"] if erases_disk else ["start"]))
    del os.environ["LD_PRELOAD"]
    if not wait_until(lambda: is_serving(cluster), 60):
        raise RuntimeError("a0 does not serve after 60 s")


def run_trial(base_port: int, directory: str, is_control: bool) -> bool:
    freezes = "--freeze" in sys.argv
    has_read_replica = freezes or "--rebuild" in sys.argv
    options = ["--read-replicas", "1"] if has_read_replica else ["--regions", "1"]
    reads = [encode_command("GET", f"row:{random.randrange(random.choice((100, ROW_COUNT)))}")
             for _ in range(READS_PER_SECOND * DURATION_SECONDS)]
    with Cluster(base_port, directory, "--set", "warm_up=false", *options) as cluster:
        store_rows(cluster)
        if not (is_control or freezes):
            restart_with_slow_disk(cluster, has_read_replica)
        if has_read_replica:
            writes = [encode_command("SET", f"row:{random.randrange(ROW_COUNT)}", "v" * 100)
                      for _ in range(WRITES_PER_SECOND * DURATION_SECONDS)]
            threading.Thread(target=send_open_loop, args=(cluster.connect_node("b0"), writes, WRITES_PER_SECOND),
                             daemon=True).start()
        if freezes and not is_control:
            threading.Timer(0.5, cluster.signal_node, ("a0", signal.SIGSTOP)).start()
            threading.Timer(0.5 + FREEZE_SECONDS, cluster.signal_node, ("a0", signal.SIGCONT)).start()
        results = send_open_loop(cluster.connect_node("a0"), reads, READS_PER_SECOND)
        print({name: value for name, value in read_info(cluster, "a0").items()
               if name == "cache_warming" or "forwarded" in name or "disk_read" in name})
    for second in range(DURATION_SECONDS):
        interval = results[second * READS_PER_SECOND:(second + 1) * READS_PER_SECOND]
        outcomes = collections.Counter("ok" if succeeded else "failed" for _, _, succeeded in interval)
        print(f"second={second} p99={1000 * compute_p99(interval):.0f} ms", dict(outcomes))
    last_results = results[-10 * READS_PER_SECOND:]
    return compute_p99(last_results) > MAX_P99_SECONDS or (
        has_read_replica and not all(succeeded for _, _, succeeded in last_results))


run_script(run_trial)

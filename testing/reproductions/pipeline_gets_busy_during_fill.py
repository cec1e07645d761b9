"""A pipeline that is sent with one write gets BUSY and DEADLINE while all voters fill their caches.

Usage: SCRIPT BASE_PORT NEW_DIRECTORY [--control]

All voters restart with the slow disk of cold_cache_delays_plain_reads.py. A client in region c sends one pipeline
of GETs to a0. The control has a normal disk. The exit code is 1 if a reply is an error or wrong. Needs cc.
"""
import collections
import os
import random
import re
import subprocess
import threading
import time

import harness
from harness import Cluster, ErrorReply, encode_command
from operator_deployment import print_log, run_script

ROW_COUNT = 150_000


def send_pipeline(cluster: Cluster, client_region: str, read_count: int) -> collections.Counter:
    connection = cluster.connect_node("a0", client_region)
    indexes = random.sample(range(ROW_COUNT), read_count)
    request = b"".join(encode_command("GET", f"catalog:item:{index:020}") for index in indexes)
    threading.Thread(target=connection.socket.sendall, args=(request,), daemon=True).start()
    outcomes, start_time = collections.Counter(), time.time()
    for index in indexes:
        reply = connection.read_reply()
        outcomes[reply[:60] if isinstance(reply, ErrorReply) else "ok" if reply and reply.startswith(f"{index}:") else "wrong"] += 1
    print_log(f"{client_region=} {read_count=} request_bytes={len(request)} seconds={time.time() - start_time:.1f}", dict(outcomes),
              re.findall(r"(?:cache_warming|\w*forwarded\w*):\S+", connection.execute_command("INFO")))
    return outcomes


def run_trial(base_port: int, directory: str, is_control: bool) -> bool:
    with open(os.path.dirname(harness.__file__) + "/cold_cache_delays_plain_reads.py") as script_file:
        shim_source = script_file.read().split('SHIM_SOURCE = r"""')[1].split('"""')[0]
    with Cluster(base_port, directory, "--set", "warm_up=false") as cluster:
        connection = cluster.connect_node("a0")
        for start in range(0, ROW_COUNT, 5000):
            words = [word for index in range(start, start + 5000) for word in (f"catalog:item:{index:020}", f"{index}:" + os.urandom(450).hex())]
            reply = connection.execute_command("TAG", 1, "CMSET", 5000, *words, "BULK", "DEADLINE", 20000)[1]
            if isinstance(reply, ErrorReply) or any(isinstance(item, ErrorReply) for item in reply[0]):
                raise RuntimeError(f"CMSET at row {start} failed")
        shim_path = cluster.directory + "/slow_pread.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-x", "c", "-o", shim_path, "-", "-ldl"], input=shim_source, text=True, check=True)
        cluster.run_cluster_command("stop")
        os.environ["LD_PRELOAD"] = "" if is_control else shim_path
        cluster.run_cluster_command("start", "--set", "warm_up=false", "--set", "cache_size_mb=256",
                                    "--set", "marker_directory=" + cluster.directory + "/markers")
        del os.environ["LD_PRELOAD"]
        outcomes = collections.Counter()

        time.sleep(5)
        for bandwidth_mbit in (0, 20, 5):
            cluster.set_links(["ca"], bandwidth_mbit=bandwidth_mbit)
            print_log(f"{bandwidth_mbit=}")
            outcomes += send_pipeline(cluster, "c", 6000)
    return set(outcomes) != {"ok"}


run_script(run_trial)

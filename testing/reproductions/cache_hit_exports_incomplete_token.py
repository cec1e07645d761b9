"""Bug 1360: a session gets a read replica's row from the near cache, and then an older one from the voter.

Usage: SCRIPT BASE_PORT NEW_DIRECTORY [--control] [--no-cut] [--move]

The voter c0 is paused during a write, and resumes in a cut, or with --no-cut on healthy links. In the control, the
session that fills the cache imports no token. With --move, there is no read replica, and the key moves to c1
during the pause. `java` must be a JDK 25. The exit code is 1 if the bug shows.
"""
import os
import signal
import subprocess
import sys
import time

from harness import LAUNCHER, Cluster, ErrorReply
from operator_deployment import print_log, run_script

KEY = "{b}price"  # Slot 3300, in the first of two shards.
EXPORTER_SOURCE = os.path.join(os.path.dirname(os.path.abspath(__file__)), "CacheHitExporter.java")


def write_value(cluster: Cluster, key: str, value: str | bytes) -> None:
    reply = cluster.connect_node("a0").execute_command("CSET", key, value, "DEADLINE", 20000)
    if isinstance(reply, ErrorReply):
        raise RuntimeError(f"the write of key={key} got {reply}")


def start_exporter(address: str, imports_token: bool) -> subprocess.Popen[str]:
    class_path = os.path.join(os.path.dirname(LAUNCHER), ".build/latest/lib/*")
    exporter = subprocess.Popen(["java", "-cp", class_path, EXPORTER_SOURCE, address, KEY, str(imports_token)],
                                stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    exporter.stdout.readline()
    return exporter


def export_hit_token(exporter: subprocess.Popen[str]) -> str:
    value, token = exporter.communicate("\n")[0].split()
    if value != "new":
        raise RuntimeError(f"the near cache returned value={value}")
    return token


def check_session_order(base_port: int, directory: str, is_control: bool) -> bool:
    moves_key = "--move" in sys.argv
    layout = ("--shards", "2") if moves_key else ("--read-replicas", "1")
    with Cluster(base_port, directory, *layout, "--set", "warm_up=false") as cluster:
        write_value(cluster, KEY, "old")
        voter = cluster.connect_node("c0")
        if voter.execute_command("CGET", KEY, "CONFIDENCE", 1, "DEADLINE", 20000)[0] != "old":
            raise RuntimeError("c0 did not return the first value")
        address = cluster.get_node("c1" if moves_key else "c0-r1")["addresses"]["c"]
        exporter = start_exporter(address, imports_token=not is_control)

        cluster.signal_node("c0", signal.SIGSTOP)
        try:
            # After this much backlog, the peers stop streaming to the silent voter.
            time.sleep(1)
            for index in range(8):
                write_value(cluster, f"{KEY}:{index}", os.urandom(128 << 10))
            if moves_key:
                cluster.run_cluster_command("reshard", "--shards", "2", "--isolate-slot", "0")
            write_value(cluster, KEY, "new")
            token = export_hit_token(exporter)
            if "--no-cut" not in sys.argv:
                cluster.set_links(["ac", "ca", "bc", "cb"], cut=True)
            voter.send_command("TAG", 1, "CGET", KEY, "FALLBACK", 5, "SESSION", token)
        finally:
            cluster.signal_node("c0", signal.SIGCONT)
        reply = voter.read_reply()[1]
        print_log(f"the session read 'new', exported token={token}, and then got {reply}")
        return not isinstance(reply, ErrorReply) and reply[0] != "new"


run_script(check_session_order)

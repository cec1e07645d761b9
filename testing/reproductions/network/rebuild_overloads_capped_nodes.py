"""Bug 1461: the rebuild of a lost voter delays and fails its shard's requests in all regions.

Usage: SCRIPT BASE_PORT NEW_DIRECTORY [--control] [--cubic] [--packets [--no-queue]]

Each voter gets a steady load of plain reads and writes. Everything that a node sends, to clients too, is then limited
to 1.5 times the bytes or packets that the busiest one needs. The excess waits in a queue of 300 ms, or with --no-queue
is dropped. c0 loses its disk and is rebuilt; the control leaves it down, and sends its load to b0. The exit code is 1
if a read at a0 or b0 fails, or if the read p99 of either exceeds 10 ms. Needs tc and four idle cores.
The nodes use the host's congestion control, or with --cubic that of docs/deployment.md: CUBIC, and BBR between regions.
"""
import collections
import multiprocessing
import os
import random
import shutil
import signal
import sys
import threading
import time
from collections.abc import Callable

from deployment import Deployment, run_script, run_shell, wait_until
from harness import Connection, ErrorReply, encode_command

HEADROOM_FACTOR = 1.5
# Most reads of region c would go to its read replica, which needs more cores than this script has.
READS_PER_SECOND = {"a0": 1200, "b0": 1200, "c0": 100}
WRITES_PER_SECOND = 60
VALUE_BYTES = 8000
ROW_COUNT = 20_000
READ_KEY_COUNT = 2000
MAX_READ_P99_SECONDS = 0.010
MAX_REBUILD_SECONDS = 240
CONTROL_SECONDS = 30
MAX_FRAME_BYTES = 1514
NODE_OPTIONS = "-Xms512m -Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"

# The send time, the latency in seconds, and the error code or "ok".
Result = tuple[float, float, str]


def create_read(_: int) -> bytes:
    return encode_command("GET", f"row:{random.randrange(READ_KEY_COUNT)}")


def create_write(index: int) -> bytes:
    return encode_command("SET", f"row:{index % ROW_COUNT}", os.urandom(VALUE_BYTES // 2).hex())


def create_random_write(_: int) -> bytes:
    return create_write(random.randrange(ROW_COUNT))


def send_open_loop(connection: Connection, commands_per_second: int, create_command: Callable[[int], bytes],
                   is_stopped: Callable[[], bool], results: list[Result]) -> None:
    """Returns at the stop or when the connection fails. A command without a reply by then has the outcome "none"."""
    send_times: collections.deque[float] = collections.deque()

    def receive_replies() -> None:
        try:
            while True:
                reply = connection.read_reply()
                send_time = send_times.popleft()
                results.append((send_time, time.monotonic() - send_time,
                                reply.split()[0] if isinstance(reply, ErrorReply) else "ok"))
        except (OSError, IndexError):
            return

    connection.socket.settimeout(None)
    threading.Thread(target=receive_replies, daemon=True).start()
    start_time, sent_count = time.monotonic(), 0
    try:
        while not is_stopped():
            due_count = int((time.monotonic() - start_time) * commands_per_second)
            commands = b"".join(map(create_command, range(sent_count, due_count)))
            send_times.extend([time.monotonic()] * (due_count - sent_count))
            connection.socket.sendall(commands)
            sent_count = due_count
            time.sleep(0.005)
        wait_until(lambda: not send_times, 5)
    except OSError:
        pass
    results += [(send_time, time.monotonic() - send_time, "none") for send_time in list(send_times)]


class Load:
    """One connection's load in a process of its own. It reconnects to a node that restarts."""

    def __init__(self, deployment: Deployment, node_id: str, commands_per_second: int,
                 create_command: Callable[[int], bytes]) -> None:
        self.stop_event = multiprocessing.Event()
        self.receiver, sender = multiprocessing.Pipe(False)

        def run_load() -> None:
            results: list[Result] = []
            while not self.stop_event.is_set():
                try:
                    send_open_loop(deployment.connect_node(node_id), commands_per_second, create_command,
                                   self.stop_event.is_set, results)
                except OSError:
                    time.sleep(0.1)
            sender.send(results)

        multiprocessing.get_context("fork").Process(target=run_load, daemon=True).start()

    def summarize_results(self, name: str, start_time: float, end_time: float) -> tuple[int, float]:
        """Prints the results of that period, and returns the failure count and the p99 in seconds."""
        results = [result for result in self.receiver.recv() if start_time <= result[0] < end_time]
        latencies = sorted(latency for _, latency, _ in results) or [0.0]
        outcomes = collections.Counter(outcome for _, _, outcome in results)
        p99_seconds = latencies[len(latencies) * 99 // 100]
        print(f"{name}: {dict(outcomes)} p50={1000 * latencies[len(latencies) // 2]:.1f} ms "
              f"p99={1000 * p99_seconds:.1f} ms max={1000 * latencies[-1]:.0f} ms")
        return len(results) - outcomes["ok"], p99_seconds


def store_rows(deployment: Deployment) -> None:
    connection = deployment.connect_node("a0", 60)
    for start in range(0, ROW_COUNT, 200):
        connection.socket.sendall(b"".join(map(create_write, range(start, start + 200))))
        for _ in range(200):
            connection.read_reply()


def measure_highest_rate(deployment: Deployment, unit: str) -> float:
    """Returns the bytes or packets per second that the busiest node sends."""
    def read_counts() -> list[int]:
        # /sys shows the devices of the namespace that mounted it, so this reads the router's /proc.
        with open("/proc/self/net/dev") as devices:
            return [int(line.split()[1 if unit == "bytes" else 2]) for line in devices if "-link:" in line]

    start_counts = read_counts()
    time.sleep(5)
    return max(end - start for start, end in zip(start_counts, read_counts())) / 5


def limit_nodes(deployment: Deployment, unit: str, limit: int) -> None:
    for node_id in deployment.node_ids:
        if "--no-queue" in sys.argv:
            run_shell("nft add table ip router;"
                      "nft add chain ip router limits '{ type filter hook prerouting priority 0; }';"
                      f"nft add rule ip router limits iifname {node_id}-link "
                      f"limit rate over {limit}/second burst {limit // 20} packets drop")
        else:
            # With mpu, every packet costs as much as the largest.
            rate_option = f"{8 * limit}" if unit == "bytes" else f"{8 * limit * MAX_FRAME_BYTES} mpu {MAX_FRAME_BYTES}"
            # The queue is outside the node's host, as that of a tunnel or a switch is.
            run_shell(f"ip link add {node_id}-queue up type ifb; tc qdisc add dev {node_id}-link ingress;"
                      f"tc qdisc add dev {node_id}-queue root tbf rate {rate_option} burst 128kb latency 300ms;"
                      f"tc filter add dev {node_id}-link parent ffff: u32 match u32 0 0 "
                      f"action mirred egress redirect dev {node_id}-queue")


def run_rebuild(base_port: int, directory: str, is_control: bool) -> bool:
    unit = "packets" if "--packets" in sys.argv else "bytes"
    with Deployment(base_port, directory, uses_tls=False, settings={"cache_size_mb": 512}) as deployment:
        for node_id in deployment.node_ids:
            if unit == "packets":
                run_shell("ip link set eth0 gso_max_segs 1", deployment.get_host_prefix(node_id))
            if "--cubic" in sys.argv:
                gateway = deployment.addresses[node_id].removesuffix("2") + "1"
                run_shell(f"ip route replace default via {gateway} congctl bbr;"
                          f"ip route replace {gateway} dev eth0 congctl cubic", deployment.get_host_prefix(node_id))
            deployment.start_node(node_id, node_options=NODE_OPTIONS)
        deployment.run_command("cluster", "init", "--no-tls")
        deployment.require_ready()
        store_rows(deployment)
        reads = {node_id: Load(deployment, node_id, rate, create_read) for node_id, rate in READS_PER_SECOND.items()}
        writes = {node_id: Load(deployment, node_id, WRITES_PER_SECOND, create_random_write)
                  for node_id in deployment.node_ids}
        time.sleep(10)
        limit = int(HEADROOM_FACTOR * measure_highest_rate(deployment, unit))
        limit_nodes(deployment, unit, limit)
        deployment.stop_node("c0", signal.SIGKILL)
        time.sleep(3)
        start_time = time.monotonic()
        if is_control:
            reads["b0 for c0"] = Load(deployment, "b0", READS_PER_SECOND["c0"], create_read)
            writes["b0 for c0"] = Load(deployment, "b0", WRITES_PER_SECOND, create_random_write)
            time.sleep(CONTROL_SECONDS)
        else:
            with open(deployment.config_directory + "/c0.conf") as config_file:
                settings = dict(line.strip().split("=", 1) for line in config_file if "=" in line)
            shutil.rmtree(os.path.join(deployment.config_directory, settings["data_directory"]))
            deployment.start_node("c0", node_options=NODE_OPTIONS)
            print("rebuild_seconds:", deployment.wait_until_ready(["c0"], MAX_REBUILD_SECONDS))
        end_time = time.monotonic()
        for load in [*reads.values(), *writes.values()]:
            load.stop_event.set()
        print(f"limit={limit} {unit}/s")
        summaries = {node_id: load.summarize_results(f"GET at {node_id}", start_time, end_time)
                     for node_id, load in reads.items()}
        for node_id, load in writes.items():
            load.summarize_results(f"SET at {node_id}", start_time, end_time)
        return any(summaries[node_id][0] > 0 or summaries[node_id][1] > MAX_READ_P99_SECONDS
                   for node_id in ("a0", "b0"))


def detect_fault(base_port: int, directory: str, is_control: bool) -> bool:
    # The stalls of a shared disk would release the writes in bursts that fill the link by themselves.
    run_shell(f"mount -t tmpfs -o size=5g tmpfs {directory}")
    try:
        return run_rebuild(base_port, directory, is_control)
    finally:
        run_shell(f"umount --lazy {directory}")


run_script(detect_fault)

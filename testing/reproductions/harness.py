"""RESP client and local-cluster control shared by the reproduction scripts (standard library only)."""
import json
import os
import shutil
import signal
import socket
import subprocess

LAUNCHER = os.environ.get("CURRANT_LAUNCHER", "./currant")
DEFAULT_RTT_MS = {"ab": 12, "ac": 70, "bc": 62}
CONTROL_PORT_OFFSET = 999


class ErrorReply(str):
    """A RESP error reply."""


def encode_command(*arguments):
    parts = [b"*%d\r\n" % len(arguments)]
    for argument in arguments:
        data = argument if isinstance(argument, bytes) else str(argument).encode()
        parts.append(b"$%d\r\n%s\r\n" % (len(data), data))
    return b"".join(parts)


class Connection:
    def __init__(self, port, timeout_seconds=30):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout_seconds)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = self.socket.makefile("rb", 1 << 18)

    def send_command(self, *arguments):
        self.socket.sendall(encode_command(*arguments))

    def read_reply(self):
        line = self.reader.readline()
        if not line:
            raise ConnectionError("the server closed the connection")
        prefix, body = line[:1], line[1:-2]
        if prefix == b"$":
            return None if body == b"-1" else self.reader.read(int(body) + 2)[:-2].decode()
        if prefix == b"*":
            return [self.read_reply() for _ in range(int(body))]
        if prefix == b":":
            return int(body)
        return ErrorReply(body.decode()) if prefix == b"-" else body.decode()

    def execute_command(self, *arguments):
        self.send_command(*arguments)
        return self.read_reply()

    def close_socket(self):
        self.reader.close()
        self.socket.close()


class Cluster:
    """Starts a cluster in a new `directory`; on exit, stops it and deletes `directory`."""

    def __init__(self, base_port, directory, *start_options):
        self.base_port, self.directory = int(base_port), os.path.abspath(directory)
        self.start_options = start_options
        self.cluster_directory = self.directory + "/cluster"

    def __enter__(self):
        os.makedirs(self.directory)
        os.mkdir(self.directory + "/markers", 0o700)
        try:
            self.run_cluster_command(
                "start", "--base-port", str(self.base_port), "--set", "cache_size_mb=256",
                "--set", "marker_directory=" + self.directory + "/markers", *self.start_options)
        except BaseException:
            shutil.rmtree(self.directory)
            raise
        self.cluster_id = self.read_state()["cluster_id"]
        return self

    def __exit__(self, *exception):
        self.run_cluster_command("stop")
        shutil.rmtree(self.directory)

    def run_cluster_command(self, *arguments):
        environment = dict(os.environ, CURRANT_NODE_JAVA_OPTIONS="-Xms512m -Xmx1g")
        subprocess.run([LAUNCHER, "cluster", *arguments, "--dir", self.cluster_directory],
                       check=True, stdout=subprocess.DEVNULL, env=environment)

    def read_state(self):
        with open(self.cluster_directory + "/cluster.json") as state_file:
            return json.load(state_file)

    def get_node(self, node_id):
        state = self.read_state()
        return next(node for node in state["nodes"] + state["read_replicas"] if node["id"] == node_id)

    def connect_node(self, node_id, client_region=None):
        address = self.get_node(node_id)["addresses"][client_region or node_id[0]]
        return Connection(int(address.split(":")[1]))

    def signal_node(self, node_id, signal_number=signal.SIGKILL):
        process_id = self.get_node(node_id)["pid"]
        if process_id <= 0:
            raise ValueError(f"node {node_id} has no process: pid={process_id}")
        # A dead node's pid can be reused within a minute.
        try:
            with open(f"/proc/{process_id}/cmdline", "rb") as command_file:
                command_line = command_file.read()
        except OSError:
            command_line = b""
        if (self.directory + "/").encode() not in command_line:
            raise ProcessLookupError(f"pid={process_id} is not node {node_id}")
        os.kill(process_id, signal_number)

    def set_links(self, directions, **changes):
        """Sends the request of `cluster link --one-way` without its JVM start time. "ac" is a to c."""
        links = [{"source": direction[0], "destination": direction[1], "settings": {
            "rtt_ms": DEFAULT_RTT_MS["".join(sorted(direction))], "jitter_ms": 0, "loss_percent": 0,
            "loss_burst_packets": 1, "bandwidth_mbit": 0, "congestion_control": "BBR", "cut": False,
            **changes}} for direction in directions]
        with socket.create_connection(("127.0.0.1", self.base_port + CONTROL_PORT_OFFSET), 5) as control:
            control.sendall(json.dumps({"cluster_id": self.cluster_id, "links": links}).encode())
            control.shutdown(socket.SHUT_WR)
            if not control.makefile("rb").read():
                raise RuntimeError(f"the emulator refused links={links}")


def count_worst_window(stale_indexes, window_size=100_000):
    """Returns the highest number of sorted `stale_indexes` within `window_size` consecutive reads."""
    worst_count = first = 0
    for last, index in enumerate(stale_indexes):
        while index - stale_indexes[first] >= window_size:
            first += 1
        worst_count = max(worst_count, last - first + 1)
    return worst_count

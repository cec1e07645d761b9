"""A cluster that `cluster configure` generates and `server --config` runs, with TLS and passwords.

Each node gets its own copy of conf/, as on separate hosts. Standard library only.
"""
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import time
import traceback

from harness import LAUNCHER, Connection, ErrorReply

ENVIRONMENT = dict(os.environ, CURRANT_NODE_JAVA_OPTIONS="-Xms64m -Xmx512m -XX:TieredStopAtLevel=1 -XX:-UseZGC -XX:+UseSerialGC -XX:ActiveProcessorCount=2")
REGIONS = ("east", "central", "west", "north", "south")
START_TIME = time.time()


def print_log(*parts):
    print("%6.1f" % (time.time() - START_TIME), *parts, flush=True)


def wait_until(condition, timeout_seconds, interval_seconds=0.1):
    """Returns the first true result of `condition`, or None after `timeout_seconds`."""
    deadline = time.time() + timeout_seconds
    while time.time() < deadline:
        result = condition()
        if result:
            return result
        time.sleep(interval_seconds)
    return None


class TlsConnection(Connection):
    def __init__(self, address, ca_file, password, timeout_seconds=10, server_name=None):
        host, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), timeout_seconds)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if ca_file:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.load_verify_locations(ca_file)
            self.socket = context.wrap_socket(self.socket, server_hostname=server_name or host)
        self.reader = self.socket.makefile("rb", 1 << 18)
        reply = self.execute_command("AUTH", password)
        if reply != "OK":
            raise ConnectionError(f"AUTH at {address} returned {reply}")


class Deployment:
    """Configures a cluster in a new `directory`; on exit, kills its processes and deletes `directory`."""

    def __init__(self, base_port, directory, shard_count=1, read_replica_count=0, region_count=3,
                 settings=(), options=(), launcher=LAUNCHER):
        self.next_port, self.directory = int(base_port), os.path.abspath(directory)
        self.conf_directory = self.directory + "/conf"
        self.topology_file = self.conf_directory + "/topology.json"
        self.launcher, self.uses_tls = launcher, "--no-tls" not in options
        self.regions = REGIONS[:region_count]
        self.processes, self.addresses, self.all_processes = {}, {}, []
        self.configure_options = list(options) + self.create_region_options(shard_count * (1 + read_replica_count))
        if read_replica_count:
            self.configure_options += ["--read-replicas", str(read_replica_count)]
        for setting in ("cache_size_mb=64", "io_threads=1", "marker_directory=" + self.directory + "/markers", *settings):
            self.configure_options += ["--set", setting]

    def __enter__(self):
        os.makedirs(self.directory, exist_ok=True)
        os.mkdir(self.directory + "/markers", 0o700)
        subprocess.run([self.launcher, "cluster", "configure", "--output-dir", self.conf_directory,
                        "--data-root", self.directory + "/data", *self.configure_options],
                       check=True, capture_output=True)
        return self

    def __exit__(self, *exception):
        for process in self.all_processes:
            if process.poll() is None:
                process.kill()
            process.wait()
        if not os.environ.get("KEEP_DIRECTORY"):
            shutil.rmtree(self.directory)

    def allocate_address(self):
        self.next_port += 2
        return "127.0.0.1:%d" % (self.next_port - 2)

    def create_region_options(self, host_count):
        options = []
        for region in self.regions:
            options += ["--region", region + "=" + ",".join(self.allocate_address() for _ in range(host_count))]
        return options

    def list_node_ids(self, shard=None):
        with open(self.topology_file) as topology_file:
            topology = json.load(topology_file)
        nodes = [node for node in topology["nodes"] + topology.get("read_replicas", []) if not node.get("removed_version")]
        self.addresses.update({node["id"]: node["addresses"][node["region"]] for node in nodes})
        return [node["id"] for node in nodes if shard in (None, node["shard"])]

    def get_data_directory(self, node_id):
        return f"{self.directory}/data/{node_id}"

    def get_host_directory(self, node_id):
        return f"{self.directory}/hosts/{node_id}"

    def copy_conf(self, node_id):
        shutil.copytree(self.conf_directory, self.get_host_directory(node_id), dirs_exist_ok=True,
                        ignore=shutil.ignore_patterns("*.tmp"))

    def start_node(self, node_id, launcher=None):
        """Starts `node_id` from its host's copy of conf/, which is made at its first start."""
        self.list_node_ids()
        if not os.path.exists(self.get_host_directory(node_id)):
            self.copy_conf(node_id)
        self.processes[node_id] = self.spawn_process(
            [launcher or self.launcher, "server", "--config", f"{self.get_host_directory(node_id)}/{node_id}.conf"], node_id)

    def spawn_process(self, arguments, log_name):
        os.makedirs(self.directory + "/tmp", exist_ok=True)
        environment = dict(ENVIRONMENT, CURRANT_JAVA_OPTIONS="-Djava.io.tmpdir=" + self.directory + "/tmp")
        with open(f"{self.directory}/{log_name}.log", "ab") as log_file:
            process = subprocess.Popen(arguments, stdout=log_file, stderr=log_file, env=environment)
        self.all_processes.append(process)
        return process

    def start_nodes(self, node_ids=None, launcher=None, timeout_seconds=120):
        """Without `node_ids`, starts all nodes and runs `cluster init`, which earlier releases refuse and do not need."""
        for node_id in node_ids or self.list_node_ids():
            self.start_node(node_id, launcher)
        if not node_ids:
            self.run_cluster_command("init", launcher=launcher, timeout_seconds=timeout_seconds)
        self.require_serving(node_ids or self.list_node_ids(), timeout_seconds)

    def start_erased_shard(self, shard):
        """Starts the nodes of `shard`, whose data directories were deleted, as an empty shard."""
        for node_id in self.list_node_ids(shard):
            self.start_node(node_id)
        self.run_cluster_command("init", "--shard", str(shard), "--force")
        self.require_serving(self.list_node_ids(shard))

    def wait_for_serving(self, node_ids, timeout_seconds):
        return wait_until(lambda: all(self.send_command(node_id, "PING") == "PONG" for node_id in node_ids), timeout_seconds, 0.7)

    def require_serving(self, node_ids, timeout_seconds=120):
        if not self.wait_for_serving(node_ids, timeout_seconds):
            raise RuntimeError("nodes do not serve after %d s: %s" % (
                timeout_seconds, {node_id: self.send_command(node_id, "PING") for node_id in node_ids}))

    def stop_nodes(self, node_ids, signal_number=signal.SIGTERM):
        """Returns the exit codes."""
        for node_id in node_ids:
            self.processes[node_id].send_signal(signal_number)
        return [self.processes[node_id].wait(100) for node_id in node_ids]

    def connect_node(self, node_id, role="admin", timeout_seconds=10):
        with open(f"{self.conf_directory}/{role}.password") as password_file:
            password = password_file.read().strip()
        ca_file = self.conf_directory + "/ca.crt" if self.uses_tls else None
        return TlsConnection(self.addresses[node_id], ca_file, password, timeout_seconds)

    def send_command(self, node_id, *arguments):
        """Uses a new connection. A connection failure is returned as an ErrorReply that starts with CONNECTION."""
        try:
            connection = self.connect_node(node_id)
            try:
                return connection.execute_command(*arguments)
            finally:
                connection.close_socket()
        except OSError as error:
            return ErrorReply(f"CONNECTION {error}")

    def read_info(self, node_id):
        return dict(line.split(":", 1) for line in self.send_command(node_id, "INFO").splitlines() if ":" in line)

    def read_log(self, log_name, line_count=15):
        with open(f"{self.directory}/{log_name}.log") as log_file:
            return "".join(line[:330].rstrip("\n") + "\n" for line in log_file.readlines()[-line_count:])

    def run_cluster_command(self, *arguments, launcher=None, topology_file=None, timeout_seconds=180):
        return subprocess.run(
            [launcher or self.launcher, "cluster", *arguments, "--topology", topology_file or self.topology_file],
            capture_output=True, text=True, timeout=timeout_seconds)

    def add_node(self, command, node_id, *options, launcher=None):
        """Runs `replace-node` or `add-read-replica` with a new address, and returns the new node's id."""
        result = self.run_cluster_command(command, node_id, "--host", self.allocate_address(), *options, launcher=launcher)
        if result.returncode:
            raise RuntimeError(f"{command} {node_id} exited with {result.returncode}: {result.stderr}")
        self.list_node_ids()
        return result.stdout.split()[0]

    def start_reshard(self, *options):
        return self.spawn_process([self.launcher, "cluster", "reshard", *options, "--topology", self.topology_file], "reshard")

    def reshard_cluster(self, shard_count, added_host_count=0, *options):
        """Runs `cluster reshard`, and starts the `added_host_count` new nodes of each region."""
        former_ids = set(self.list_node_ids())
        region_options = self.create_region_options(added_host_count) if added_host_count else []
        process = self.start_reshard("--shards", str(shard_count), *region_options, *options)
        if added_host_count:
            for node_id in wait_until(lambda: set(self.list_node_ids()) - former_ids, 60) or ():
                self.start_node(node_id)
        if process.wait(180):
            raise RuntimeError("reshard failed: " + self.read_log("reshard"))

    def write_rows(self, node_id, rows):
        """Writes the dict `rows`, and returns once every row is acknowledged."""
        connection, items = self.connect_node(node_id), list(rows.items())
        for start in range(0, len(items), 500):
            batch = items[start:start + 500]
            for attempt in range(20):
                reply = connection.execute_command("CMSET", len(batch), *[part for item in batch for part in item], "DEADLINE", 5000)
                if not isinstance(reply, ErrorReply) and not any(isinstance(item, ErrorReply) for item in reply[0]):
                    break
                time.sleep(0.3)
            else:
                raise RuntimeError(f"CMSET at {node_id} returned {str(reply)[:300]}")
        connection.close_socket()

    def compare_rows(self, node_id, expected_rows, *options):
        """Returns how many keys of `expected_rows` are equal, missing, different or failed at `node_id`."""
        connection, keys, counts = self.connect_node(node_id), list(expected_rows), {}
        for start in range(0, len(keys), 500):
            batch = keys[start:start + 500]
            reply = connection.execute_command("CMGET", len(batch), *batch, "DEADLINE", 3000, *options)
            for key, item in zip(batch, [reply] * len(batch) if isinstance(reply, ErrorReply) else reply[0]):
                outcome = ("failed: " + item[:150] if isinstance(item, ErrorReply) else "equal" if item[0] == expected_rows[key]
                           else "missing" if item[0] is None else "different")
                counts[outcome] = counts.get(outcome, 0) + 1
        connection.close_socket()
        return counts


def run_script(run_trial):
    """Exits with 1 if `run_trial(base_port, directory, is_control)` is true, 0 if false, and 2 if it raises."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        if os.path.exists(sys.argv[2]):
            raise ValueError(f"NEW_DIRECTORY {sys.argv[2]} exists")
        shows_bug = run_trial(int(sys.argv[1]), sys.argv[2], "--control" in sys.argv[3:])
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print_log("BUG" if shows_bug else "OK")
    sys.exit(1 if shows_bug else 0)

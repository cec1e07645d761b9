"""Records scans, the changes feed and the final state of every node."""
import threading
import time
from pathlib import Path
from typing import Any

from local_cluster import Connection, ErrorReply, LocalCluster


def format_value(value: Any) -> str:
    return "nil" if value is None else ",".join(value[1::2]) if isinstance(value, list) else value


class Observers:
    def __init__(self, cluster: LocalCluster, record_file: Path) -> None:
        self.cluster = cluster
        self.output = record_file.open("w")
        self.output_lock = threading.Lock()
        self.stop_event = threading.Event()

    def write_record(self, start_nanos: int, client: str, operation: str, key: str, argument: str = "-",
                     outcome: str = "OK", value: str = "-", version: int = -1, path: str = "-") -> None:
        columns = (start_nanos, time.monotonic_ns(), client, "-", operation, key, argument, outcome, value, version, 1, path, -1)
        with self.output_lock:
            self.output.write("\t".join(map(str, columns)) + "\n")

    def request_page(self, connection: Connection | None, user: str, *words: object) -> tuple[Connection, Any]:
        """Repeats a read, on another node after each error, until it succeeds or its cursor has expired."""
        deadline, reply = time.monotonic() + 240, None
        while time.monotonic() < deadline:
            try:
                connection = connection or self.cluster.connect_any_node(user)
                reply = connection.execute_command(*words)
                if not isinstance(reply, ErrorReply) or "expired" in reply:
                    return connection, reply
            except OSError as error:
                reply = error
            connection = None
            time.sleep(0.1)
        raise TimeoutError(f"{words} still fails after 240 s: {reply}")

    def follow_changes(self, cursor: str) -> None:
        connection, is_last_pass = None, False
        while not is_last_pass:
            is_last_pass = self.stop_event.wait(0.3)
            pass_start_nanos, is_caught_up = time.monotonic_ns(), False
            while not is_caught_up:
                start_nanos = time.monotonic_ns()
                connection, reply = self.request_page(connection, "pages", "CHANGES", cursor, "COUNT", 2000)
                if isinstance(reply, ErrorReply):
                    self.write_record(start_nanos, "feed/-/pages", "pass", "-", outcome="EXPIRED")
                    return
                cursor, is_caught_up, changes, _ = reply
                for key, _, version in changes:
                    self.write_record(start_nanos, "feed/-/pages", "change", key, version=int(version, 16))
            self.write_record(pass_start_nanos, "feed/-/pages", "pass", "-")

    def fetch_change_cursor(self) -> str:
        connection, cursor, is_caught_up = None, "NOW", False
        while not is_caught_up:
            connection, (cursor, is_caught_up, _, _) = self.request_page(connection, "pages", "CHANGES", cursor)
        return cursor

    def repeat_scans(self) -> None:
        while not self.stop_event.wait(4):
            self.record_scan("pages", "once:*")
            self.record_scan("denied", "*")

    def record_scan(self, user: str, pattern: str) -> None:
        start_nanos, connection, cursor, keys = time.monotonic_ns(), None, "0", []
        while True:
            connection, (cursor, page) = self.request_page(connection, user, "SCAN", cursor, "MATCH", pattern, "COUNT", 2000)
            keys += page
            if cursor == "0":
                break
        self.write_record(start_nanos, f"scan/-/{user}", "scan", "-", pattern, value=" ".join(keys))

    def record_final_state(self, keys: list[str]) -> None:
        """Reads every key at every node, whose own copy answers for the keys that it stores."""
        for node in self.cluster.list_nodes():
            connection = self.cluster.connect_node(node, timeout_seconds=30)
            for index in range(0, len(keys), 500):
                batch, start_nanos = keys[index:index + 500], time.monotonic_ns()
                reply = connection.execute_command("CMGET", len(batch), *batch, "CONFIDENCE", 1, "DEADLINE", 20000)
                for key, item in zip(batch, reply[0]):
                    if isinstance(item, ErrorReply) or isinstance(reply, ErrorReply):
                        raise RuntimeError(f"the final read of {key} at {node['id']} returned {item or reply}")
                    self.write_record(start_nanos, f"audit/{node['region']}/default/{node['id']}", "read", key, "tokenless",
                                      value=format_value(item[0]), version=int(item[1], 16), path=item[3])

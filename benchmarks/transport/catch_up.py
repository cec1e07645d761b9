"""Helpers of catch-up.sh: `generate ROW_COUNT` prints SET commands; `watch` times a catch-up."""
import os
import socket
import sys
import time

TIMEOUT_SECONDS = 25
ROWS_PER_SECOND = 70_000


def generate_commands(row_count):
    start_time = time.monotonic()
    for index in range(row_count):
        if index % 500 == 0:
            time.sleep(max(0, start_time + index / ROWS_PER_SECOND - time.monotonic()))
        sys.stdout.buffer.write(
            b"*3\r\n$3\r\nSET\r\n$16\r\nitem:%011d\r\n$200\r\n%b\r\n" % (index, os.urandom(200)))


def read_status():
    try:
        with socket.create_connection(("10.0.0.2", 21000), timeout=2) as connection:
            connection.sendall(b"AUTH %b\r\nINFO\r\n" % os.environ["REDISCLI_AUTH"].encode())
            reply = connection.makefile("rb")
            reply.readline()
            text = reply.read(int(reply.readline()[1:])).decode()
    except (OSError, ValueError):
        return {}
    return dict(line.split(":", 1) for line in text.splitlines() if ":" in line)


def watch_catch_up():
    start_time = last_time = time.monotonic()
    byte_count = 0
    phases = set()
    while time.monotonic() - start_time < TIMEOUT_SECONDS:
        status = read_status()
        phase = status.get("catch_up_phase", "idle")
        if phase in ("snapshot", "replay"):
            if not phases:
                start_time = time.monotonic()
            phases.add(phase)
        if int(status.get("catch_up_received_bytes", 0)) > byte_count:
            byte_count, last_time = int(status["catch_up_received_bytes"]), time.monotonic()
        if status.get("replica_state", "").lower() == "serving":
            break
        time.sleep(0.1)
    seconds = max(last_time - start_time, 1e-3)
    print(f"{sorted(phases)} {byte_count / 1e6:.0f} MB in {seconds:.1f} s = "
          f"{byte_count / 1e6 / seconds:.1f} MB/s; {status.get('replica_state')} after "
          f"{time.monotonic() - start_time:.1f} s")


if sys.argv[1] == "generate":
    generate_commands(int(sys.argv[2]))
else:
    watch_catch_up()

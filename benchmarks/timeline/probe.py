#!/usr/bin/env python3
"""Measures bare round trips during a benchmark. See docs/distributed-benchmark.md.

Usage: probe.py respond
       probe.py send OUTPUT_FILE HOST...

The sender sends each HOST one datagram per tick, without waiting for replies. Kernel timestamps
divide a round trip into STAGES, which needs wall clocks that agree within a fraction of it.
"""

import random
import select
import socket
import struct
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

PORT = 7002
TICKS_PER_SECOND = 50
SO_TIMESTAMPNS = 35
TIMESPEC = struct.Struct("qq")
TIME = struct.Struct("q")
STAGES = ("timer", "outbound", "responder", "inbound", "sender")
RECORD = struct.Struct("7q")


class Probe(NamedTuple):
    """One probe's wall-clock times in nanoseconds. Stage i lies between the times i and i + 1."""

    host_index: int
    times: tuple[int, ...]

    def compute_round_trip_ms(self) -> float:
        return (self.times[-1] - self.times[1]) / 1e6

    def compute_stages_ms(self) -> list[float]:
        return [(end - start) / 1e6 for start, end in zip(self.times, self.times[1:])]


def read_probes(path: Path) -> Iterator[Probe]:
    data = path.read_bytes()
    for host_index, *times in RECORD.iter_unpack(data[: len(data) - len(data) % RECORD.size]):
        yield Probe(host_index, tuple(times))


def open_socket(port: int) -> socket.socket:
    udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp_socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    udp_socket.bind(("0.0.0.0", port))
    return udp_socket


def receive_datagram(udp_socket: socket.socket) -> tuple[bytes, tuple[str, int]]:
    """Returns the payload, extended by its times of arrival and of this read, and its source."""
    payload, ancillary, _, address = udp_socket.recvmsg(RECORD.size, socket.CMSG_SPACE(TIMESPEC.size))
    seconds, nanos = TIMESPEC.unpack(ancillary[0][2])
    return payload + TIME.pack(seconds * 10**9 + nanos) + TIME.pack(time.time_ns()), address


def respond_to_probes() -> None:
    udp_socket = open_socket(PORT)
    while True:
        udp_socket.sendto(*receive_datagram(udp_socket))


def send_probes(path: Path, hosts: list[str]) -> None:
    udp_socket = open_socket(0)
    addresses = [(socket.gethostbyname(host), PORT) for host in hosts]
    tick_nanos = time.time_ns()
    with path.open("wb") as output:
        while True:
            timeout_seconds = (tick_nanos - time.time_ns()) / 1e9
            if select.select([udp_socket], [], [], max(0, timeout_seconds))[0]:
                output.write(receive_datagram(udp_socket)[0])
                continue
            for index, address in enumerate(addresses):
                udp_socket.sendto(struct.pack("3q", index, tick_nanos, time.time_ns()), address)
            tick_nanos += int(random.uniform(0.5, 1.5) * 1e9 / TICKS_PER_SECOND)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["respond"]:
            respond_to_probes()
        case ["send", output_file, *host_names] if host_names:
            send_probes(Path(output_file), host_names)
        case _:
            sys.exit(__doc__)

"""An asyncio RESP connection that timestamps replies and never resends a command."""

import asyncio
import functools
import ssl
import time
from collections import deque
from pathlib import Path
from typing import Any, NamedTuple, cast

from records import ANONYMOUS, WRITER
from resp import Argument, ErrorReply, IncompleteReplyError, decode_reply, encode_command

# Outcomes that the client produces itself. A write with outcome LOST may still appear.
LOST = ErrorReply("LOST connection closed before the reply")
NOT_SENT = ErrorReply("NOT_SENT connection refused")
MISMATCHED = ErrorReply("MISMATCHED the connection delivered a reply that matches no request")

TimedReply = tuple[Any, int]


class Endpoint(NamedTuple):
    """With a `secrets_directory`, connections use TLS and the password of `role`."""

    address: str
    secrets_directory: Path | None = None
    role: str = WRITER


@functools.cache
def create_tls_context(secrets_directory: Path) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=secrets_directory / "ca.crt")


class Connection(asyncio.Protocol):
    """One TCP connection, for either tagged or untagged commands. It does not reconnect."""

    def __init__(self, endpoint: Endpoint, is_tagged: bool) -> None:
        self.is_closed = False
        self._is_tagged = is_tagged
        self._transport: asyncio.Transport | None = None
        self._unsent_commands: list[bytes] = []
        self._input = b""
        self._next_tag = 0
        self._tagged_futures: dict[bytes, asyncio.Future[TimedReply]] = {}
        self._ordered_futures: deque[asyncio.Future[TimedReply]] = deque()
        if endpoint.secrets_directory is not None and endpoint.role != ANONYMOUS:
            password = (endpoint.secrets_directory / f"{endpoint.role}.password").read_text()
            self._unsent_commands.append(encode_command(["AUTH", password.strip()]))
            self._ordered_futures.append(asyncio.get_running_loop().create_future())
        self._connect_task = asyncio.create_task(self._open_socket(endpoint))

    def send_command(self, arguments: list[Argument]) -> asyncio.Future[TimedReply]:
        """Returns a future of the reply and its arrival time on the monotonic clock."""
        future: asyncio.Future[TimedReply] = asyncio.get_running_loop().create_future()
        if self.is_closed:
            future.set_result((NOT_SENT, time.monotonic_ns()))
            return future
        if self._is_tagged:
            self._next_tag += 1
            tag = b"%d" % self._next_tag
            self._tagged_futures[tag] = future
            arguments = ["TAG", tag, *arguments]
        else:
            self._ordered_futures.append(future)
        if self._transport is None:
            self._unsent_commands.append(encode_command(arguments))
        elif not self._transport.is_closing():
            self._transport.write(encode_command(arguments))
        return future

    def close_socket(self, outcome: ErrorReply = LOST) -> None:
        """Closes the connection and completes all outstanding futures with `outcome`."""
        self.is_closed = True
        if self._transport is not None:
            self._transport.abort()
        for future in [*self._tagged_futures.values(), *self._ordered_futures]:
            if not future.done():
                future.set_result((outcome, time.monotonic_ns()))
        self._tagged_futures.clear()
        self._ordered_futures.clear()

    async def _open_socket(self, endpoint: Endpoint) -> None:
        host, port = endpoint.address.rsplit(":", 1)
        directory = endpoint.secrets_directory
        context = None if directory is None else create_tls_context(directory)
        try:
            loop = asyncio.get_running_loop()
            await loop.create_connection(lambda: self, host, int(port), ssl=context)
        except OSError:
            self.close_socket(NOT_SENT if self._transport is None else LOST)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if self.is_closed:
            self._transport.abort()
        else:
            self._transport.write(b"".join(self._unsent_commands))
        self._unsent_commands.clear()

    def connection_lost(self, error: Exception | None) -> None:
        self.close_socket()

    def data_received(self, data: bytes) -> None:
        receive_ns = time.monotonic_ns()
        self._input += data
        offset = 0
        try:
            while offset < len(self._input):
                reply, offset = decode_reply(self._input, offset)
                if self._is_tagged and not self._ordered_futures:
                    tag, reply = reply
                    future = self._tagged_futures.pop(tag)
                else:
                    future = self._ordered_futures.popleft()
                if not future.done():
                    future.set_result((reply, receive_ns))
        except IncompleteReplyError:
            pass
        except (ValueError, TypeError, LookupError):
            self.close_socket(MISMATCHED)
        self._input = self._input[offset:]


async def call_once(endpoint: Endpoint, arguments: list[Argument], timeout_s: float = 5) -> Any:
    """Returns the reply to one command on a new connection, or LOST after `timeout_s`."""
    connection = Connection(endpoint, is_tagged=False)
    future = connection.send_command(arguments)
    await asyncio.wait([future], timeout=timeout_s)
    connection.close_socket()
    return future.result()[0]

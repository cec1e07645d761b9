"""An asyncio RESP connection that timestamps replies and never resends a command."""

import asyncio
import time
from collections import deque
from typing import Any, cast

from resp import Argument, ErrorReply, IncompleteReplyError, decode_reply, encode_command

# Outcomes that the client produces itself. A write with outcome LOST may still appear.
LOST = ErrorReply("LOST connection closed before the reply")
NOT_SENT = ErrorReply("NOT_SENT connection refused")
MISMATCHED = ErrorReply("MISMATCHED the connection delivered a reply that matches no request")

TimedReply = tuple[Any, int]


class Connection(asyncio.Protocol):
    """One TCP connection, for either tagged or untagged commands. It does not reconnect."""

    def __init__(self, address: str, is_tagged: bool) -> None:
        self.is_closed = False
        self._is_tagged = is_tagged
        self._transport: asyncio.Transport | None = None
        self._unsent_commands: list[bytes] = []
        self._input = b""
        self._next_tag = 0
        self._tagged_futures: dict[bytes, asyncio.Future[TimedReply]] = {}
        self._ordered_futures: deque[asyncio.Future[TimedReply]] = deque()
        self._connect_task = asyncio.create_task(self._open_socket(address))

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

    async def _open_socket(self, address: str) -> None:
        host, port = address.rsplit(":", 1)
        try:
            await asyncio.get_running_loop().create_connection(lambda: self, host, int(port))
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
                if self._is_tagged:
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


async def call_once(address: str, arguments: list[Argument], timeout_s: float = 5) -> Any:
    """Returns the reply to one command on a new connection, or LOST after `timeout_s`."""
    connection = Connection(address, is_tagged=False)
    future = connection.send_command(arguments)
    await asyncio.wait([future], timeout=timeout_s)
    connection.close_socket()
    return future.result()[0]

"""RESP encoding and decoding."""

from dataclasses import dataclass
from typing import Any

Argument = str | bytes | int | float


@dataclass(frozen=True)
class ErrorReply:
    message: str

    def get_code(self) -> str:
        return self.message.split(" ", 1)[0]


class IncompleteReplyError(Exception):
    """The buffer ends before the reply does."""


def encode_command(arguments: list[Argument]) -> bytes:
    parts = [b"*%d\r\n" % len(arguments)]
    for argument in arguments:
        data = argument if isinstance(argument, bytes) else str(argument).encode()
        parts.append(b"$%d\r\n%b\r\n" % (len(data), data))
    return b"".join(parts)


def decode_reply(buffer: bytes, offset: int) -> tuple[Any, int]:
    """Returns the reply at `offset` and the offset after it.

    A bulk string becomes bytes, a simple string str, a nil None and a RESP3 map dict.
    """
    line_end = buffer.find(b"\r\n", offset)
    if line_end < 0:
        raise IncompleteReplyError
    marker, line, offset = chr(buffer[offset]), buffer[offset + 1 : line_end], line_end + 2
    if marker in "$=":
        length = int(line)
        if length < 0:
            return None, offset
        if offset + length + 2 > len(buffer):
            raise IncompleteReplyError
        return buffer[offset : offset + length], offset + length + 2
    if marker in "*~%":
        elements = []
        for _ in range(int(line) * (2 if marker == "%" else 1)):
            element, offset = decode_reply(buffer, offset)
            elements.append(element)
        return dict(zip(elements[::2], elements[1::2])) if marker == "%" else elements, offset
    if marker == ":":
        return int(line), offset
    if marker == "+":
        return line.decode(), offset
    if marker == "-":
        return ErrorReply(line.decode()), offset
    if marker == "_":
        return None, offset
    raise ValueError(f"unknown RESP type marker {marker!r} before {line[:40]!r}")

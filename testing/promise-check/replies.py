"""Self-describing values, and validation of reply shapes against the wire protocol."""

import hashlib
import re
from typing import Any

from records import CORRUPT_VALUE_ID

VERSION_PATTERN = re.compile(rb"[0-9a-f]{16}")
CONFIDENCE_PATTERN = re.compile(rb"0|1|0\.[0-9]{1,9}")
TOKEN_PATTERN = re.compile(rb"[A-Za-z0-9!#$%&'()*+./:<=>?@^_`{|}~\[\]-]{1,60}")  # Cookie-safe.
PATHS = {b"watermark": "watermark", b"estimate": "estimate", b"quorum": "quorum"}


class MalformedReplyError(Exception):
    """A reply does not have the documented shape."""


def build_value(key: str, value_id: str, padding_size: int) -> bytes:
    """Returns binary content that only this combination of arguments produces."""
    header = f"{value_id} {padding_size} ".encode()
    return header + hashlib.shake_128(key.encode() + header).digest(padding_size)


def parse_value_id(key: str, value: Any) -> str | None:
    if value is None:
        return None
    if not isinstance(value, bytes):
        raise MalformedReplyError(f"value is {value!r:.80}, expected a bulk string or nil")
    header = re.match(rb"([\w.]+) ([0-9]{1,7}) ", value)
    if header and value == build_value(key, header[1].decode(), int(header[2])):
        return header[1].decode()
    return CORRUPT_VALUE_ID


def parse_array(reply: Any, length: int) -> list[Any]:
    if not isinstance(reply, list) or len(reply) != length:
        raise MalformedReplyError(f"reply is {reply!r:.80}, expected {length} elements")
    return reply


def match_field(name: str, pattern: re.Pattern[bytes], field: Any) -> bytes:
    if not isinstance(field, bytes) or not pattern.fullmatch(field):
        raise MalformedReplyError(f"{name} is {field!r:.80}, expected {pattern.pattern!r}")
    return field


def parse_version(field: Any) -> int:
    return int(match_field("version", VERSION_PATTERN, field), 16)


def parse_token(field: Any) -> bytes:
    return match_field("token", TOKEN_PATTERN, field)


def parse_item(key: str, item: Any) -> tuple[str | None, int, float, str]:
    """Returns the value id, version, confidence and path of a CGET or CMGET item."""
    value, version, confidence, path = parse_array(item, 4)
    if not isinstance(path, bytes) or path not in PATHS:
        raise MalformedReplyError(f"path is {path!r:.80}, expected one of {list(PATHS)}")
    return (
        parse_value_id(key, value),
        parse_version(version),
        float(match_field("confidence", CONFIDENCE_PATTERN, confidence)),
        PATHS[path],
    )

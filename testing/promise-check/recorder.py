"""Sends commands and records each request with its reply."""

import asyncio
import binascii
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

from connection import Connection, Endpoint, TimedReply
from records import (
    CLIENT_TIMEOUT_MESSAGE,
    DEFAULT_CONFIDENCE,
    DEFAULT_DEADLINE_MS,
    MALFORMED,
    OK,
    PRESENT_VALUE_ID,
    WRITER,
    History,
    Read,
    Request,
    Write,
)
from replies import (
    MalformedReplyError,
    build_value,
    parse_array,
    parse_item,
    parse_token,
    parse_value_id,
    parse_version,
)
from resp import Argument, ErrorReply

SLOT_COUNT = 16384
SET_COMMANDS = ("CSET", "CMSET", "SET", "MSET")
WRITE_COMMANDS = (*SET_COMMANDS, "CDEL", "DEL")


class Node(NamedTuple):
    node_id: str
    region: str
    shard: int
    slots: list[list[int]]
    addresses: dict[str, str]
    secrets_directory: Path | None = None

    def is_read_replica(self) -> bool:
        return "-r" in self.node_id


class Route(NamedTuple):
    """A client in `client_region` that talks to `node`."""

    client_region: str
    node: Node

    def get_endpoint(self, role: str = WRITER) -> Endpoint:
        return Endpoint(self.node.addresses[self.client_region], self.node.secrets_directory, role)


@dataclass
class Command:
    name: str
    keys: list[str]
    padding_size: int = 100
    confidence: float | None = None
    deadline_ms: int | None = None
    is_quorum: bool = False
    is_local: bool = False
    has_clock: bool = False
    tokens: tuple[bytes, ...] = ()
    session: str = ""
    step: int = 0
    is_bulk: bool = False
    is_backfill: bool = False
    role: str = WRITER
    after_clock: int | None = None
    before_clock: int | None = None
    # The bytes leave this late, as on a stalled link, and the client gives up at its deadline.
    delay_s: float = 0
    # The caller of a Java client's CSET completes the future itself after this time.
    caller_timeout_ms: int | None = None
    # Overrides `padding_size` for single keys.
    padding_sizes: dict[str, int] = field(default_factory=dict)

    def get_confidence(self) -> float:
        return DEFAULT_CONFIDENCE if self.confidence is None else self.confidence


class Result(NamedTuple):
    outcome: str
    token: bytes | None


class Recorder:
    """Owned by one event loop. `name` makes its value ids unique among recorders."""

    def __init__(self, name: str, nodes: list[Node]) -> None:
        self.name = name
        self.nodes = nodes
        self.history = History()
        self._value_count = 0
        self._epoch_offset_ns = time.time_ns() - time.monotonic_ns()
        self._tagged_connections: dict[tuple[Endpoint, bool], Connection] = {}
        self._outstanding: dict[asyncio.Future[Result], Connection] = {}

    def get_shard(self, key: str) -> int:
        slot = binascii.crc_hqx(key.encode(), 0) % SLOT_COUNT
        return next(n.shard for n in self.nodes for low, high in n.slots if low <= slot <= high)

    def submit_command(
        self, route: Route, command: Command, untagged_connection: Connection | None = None
    ) -> asyncio.Future[Result]:
        """Sends `command` now: tagged on a shared connection, unless one is given."""
        connection = untagged_connection or self._get_tagged_connection(route, command)
        value_ids = [self.create_value_id(command) for _ in command.keys]
        arguments = self._build_arguments(command, value_ids)
        result: asyncio.Future[Result] = asyncio.get_running_loop().create_future()
        self._outstanding[result] = connection
        send_ns = time.monotonic_ns()

        def record_reply(future: asyncio.Future[TimedReply]) -> None:
            reply, receive_ns = future.result()
            request = Request(
                command.name,
                send_ns,
                receive_ns,
                client_region=route.client_region,
                node_id=route.node.node_id,
                session=command.session,
                step=command.step,
                requested_confidence=command.get_confidence(),
                deadline_ms=command.deadline_ms or DEFAULT_DEADLINE_MS,
                is_quorum=command.is_quorum,
                is_local=command.is_local,
                is_tagged=untagged_connection is None,
                shards=tuple({self.get_shard(key) for key in command.keys}),
                is_bulk=command.is_bulk,
                role=command.role,
                is_backfill=command.is_backfill,
            )
            del self._outstanding[result]
            result.set_result(self._record_request(request, command.keys, value_ids, reply))

        send_arguments(connection, arguments, command).add_done_callback(record_reply)
        return result

    async def finish_requests(self, timeout_s: float) -> None:
        """Waits for outstanding requests, and records the rest as LOST after `timeout_s`."""
        if self._outstanding:
            await asyncio.wait(list(self._outstanding), timeout=timeout_s)
        for connection in {*self._outstanding.values(), *self._tagged_connections.values()}:
            connection.close_socket()
        await asyncio.gather(*self._outstanding)

    def _get_tagged_connection(self, route: Route, command: Command) -> Connection:
        endpoint = route.get_endpoint(command.role)
        index = (endpoint, command.has_clock)
        if index not in self._tagged_connections or self._tagged_connections[index].is_closed:
            self._tagged_connections[index] = Connection(endpoint, is_tagged=True)
        return self._tagged_connections[index]

    def create_value_id(self, command: Command) -> str | None:
        if command.name not in SET_COMMANDS:
            return None
        self._value_count += 1
        return f"{self.name}.{self._value_count}"

    def _build_arguments(self, command: Command, value_ids: list[str | None]) -> list[Argument]:
        arguments: list[Argument] = [command.name]
        if command.name in ("CMGET", "CMSET"):
            arguments.append(len(command.keys))
        for key, value_id in zip(command.keys, value_ids):
            arguments.append(key)
            if value_id is not None:
                padding_size = command.padding_sizes.get(key, command.padding_size)
                arguments.append(build_value(key, value_id, padding_size))
        if command.confidence is not None:
            arguments += ["CONFIDENCE", command.confidence]
        if command.deadline_ms is not None:
            arguments += ["DEADLINE", command.deadline_ms]
        if command.is_quorum:
            arguments.append("QUORUM")
        if command.is_local:
            arguments.append("LOCAL")
        if command.is_bulk:
            arguments.append("BULK")
        if command.is_backfill:
            arguments.append("BACKFILL")
        if command.has_clock:
            arguments += ["CLOCK", time.monotonic_ns() + self._epoch_offset_ns]
        if command.after_clock is not None:
            arguments += ["AFTER", command.after_clock]
        if command.before_clock is not None:
            arguments += ["BEFORE", command.before_clock]
        for token in command.tokens:
            arguments += ["SESSION", token]
        return arguments

    def _record_request(
        self, request: Request, keys: list[str], value_ids: list[str | None], reply: Any
    ) -> Result:
        answer = Answer([], error=reply if isinstance(reply, ErrorReply) else None)
        try:
            if answer.error is None:
                answer = parse_answer(request.command, keys, reply)
        except MalformedReplyError as error:
            answer = answer._replace(error=ErrorReply(f"{MALFORMED} {error}"))
        if request.command in WRITE_COMMANDS:
            self.history.writes += build_writes(request, keys, value_ids, answer)
        request = apply_error(request, answer.error)
        self.history.requests.append(request)
        self.history.reads += [Read(request, *item) for item in answer.items]
        return Result(request.outcome, answer.token)


def send_arguments(
    connection: Connection, arguments: list[Argument], command: Command
) -> asyncio.Future[TimedReply]:
    if not command.delay_s:
        return connection.send_command(arguments)

    async def await_deadline() -> TimedReply:
        await asyncio.sleep((command.deadline_ms or DEFAULT_DEADLINE_MS) / 1000)
        return ErrorReply(CLIENT_TIMEOUT_MESSAGE), time.monotonic_ns()

    asyncio.get_running_loop().call_later(command.delay_s, connection.send_command, arguments)
    return asyncio.create_task(await_deadline())


class Answer(NamedTuple):
    """A parsed reply. `items` hold the fields of Read; `error` is the first error in the reply.

    `versions` has a version or an error for each key, if the command reports them.
    """

    items: list[tuple[Any, ...]]
    versions: list[int | ErrorReply] | None = None
    token: bytes | None = None
    error: ErrorReply | None = None


def apply_error(request: Request, error: ErrorReply | None) -> Request:
    if error is None:
        return request
    return request._replace(outcome=error.get_code(), message=error.message)


def build_writes(
    request: Request, keys: list[str], value_ids: list[str | None], answer: Answer
) -> list[Write]:
    return [
        Write(request, key, value_id, item)
        if isinstance(item, int)
        else Write(apply_error(request, item), key, value_id, None)
        for key, value_id, item in zip(
            keys, value_ids, answer.versions or [answer.error] * len(keys)
        )
    ]


def find_error(items: list[Any]) -> ErrorReply | None:
    return next((item for item in items if isinstance(item, ErrorReply)), None)


def parse_answer(command: str, keys: list[str], reply: Any) -> Answer:
    if command == "CGET":
        *item, token = parse_array(reply, 5)
        return Answer([(keys[0], *parse_item(keys[0], item))], token=parse_token(token))
    if command == "CMGET":
        items, token = parse_array(reply, 2)
        pairs = list(zip(keys, parse_array(items, len(keys))))
        return Answer(
            [(key, *parse_item(key, i)) for key, i in pairs if not isinstance(i, ErrorReply)],
            token=parse_token(token),
            error=find_error(items),
        )
    if command in ("CSET", "CDEL"):
        version, token = parse_array(reply, 2)
        return Answer([], [parse_version(version)], parse_token(token))
    if command == "CMSET":
        items, token = parse_array(reply, 2)
        items = parse_array(items, len(keys))
        versions = [item if isinstance(item, ErrorReply) else parse_version(item) for item in items]
        return Answer([], versions, parse_token(token), find_error(items))
    if command in ("GET", "MGET"):
        values = [reply] if command == "GET" else parse_array(reply, len(keys))
        return Answer([(key, parse_value_id(key, v), None) for key, v in zip(keys, values)])
    if command in ("EXISTS", "DEL") and reply in (0, 1):
        return Answer([(keys[0], PRESENT_VALUE_ID if reply else None, None)])
    if command in ("SET", "MSET") and reply == OK:
        return Answer([])
    raise MalformedReplyError(f"unexpected reply {reply!r:.80} to {command}")

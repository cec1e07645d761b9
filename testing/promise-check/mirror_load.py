"""Copies the cluster as docs/changes.md describes: a cursor, a scan, and then the changes.

Each page comes from a random node. After each pass, the copy is recorded as an export. A reader
may wait for longer than the tombstones' retention, and then has to get every delete or an error.
"""

import asyncio
import contextlib
import random
import time
from typing import Any

from connection import call_once
from recorder import Node, Recorder, Route, apply_error
from records import UPDATED_PREFIX, Export, Request
from replies import parse_value_id
from resp import Argument, ErrorReply
from workload import Signals, repeat_action, wait_until_resumed

PASS_DELAYS_S = [0, 2, 5, 15]
PAGE_ROW_COUNT = 1000


class CopyEndedError(Exception):
    """The load is stopping, or a node has rejected the cursor."""


def store_value_id(value_ids: dict[str, str | None], key: str, value: bytes | None) -> None:
    if not key.startswith(UPDATED_PREFIX):
        value_ids[key] = parse_value_id(key, value)


class MirrorLoad:
    def __init__(self, name: str, nodes: list[Node], seed: str, signals: Signals) -> None:
        self.recorder = Recorder(name, nodes)
        self._routes = [Route(node.region, node) for node in nodes]
        self._random = random.Random(f"{seed}:{name}")
        self._signals = signals
        self._cursor = b"NOW"
        self._cursor_ns = 0
        self._session_option: list[Argument] = []

    async def run_clients(self) -> None:
        await repeat_action(self._signals, 1, self._copy_cluster)

    async def _copy_cluster(self) -> None:
        self._cursor, self._cursor_ns, self._session_option = b"NOW", time.monotonic_ns(), []
        with contextlib.suppress(CopyEndedError):
            await self._apply_changes({})
            value_ids = await self._scan_rows()
            for delay_s in PASS_DELAYS_S:
                await asyncio.to_thread(self._signals.stop.wait, delay_s)
                start_ns = time.monotonic_ns()
                await self._apply_changes(value_ids)
                export = Export(start_ns, time.monotonic_ns(), dict(value_ids))
                self.recorder.history.exports.append(export)

    async def _apply_changes(self, value_ids: dict[str, str | None]) -> None:
        start_ns, is_caught_up = time.monotonic_ns(), False
        while not is_caught_up:
            self._cursor, is_caught_up, rows = await self._read_page("CHANGES", self._cursor)
            for key, value, _ in rows:
                store_value_id(value_ids, key.decode(), value)
        self._cursor_ns = start_ns

    async def _scan_rows(self) -> dict[str, str | None]:
        cursor, value_ids = b"0", {}
        while True:
            cursor, fields = await self._read_page("CSCAN", cursor, "WITHVALUES")
            for key, value in zip(fields[::2], fields[1::2]):
                store_value_id(value_ids, key.decode(), value)
            if cursor == b"0":
                return value_ids

    async def _read_page(self, name: str, *arguments: Argument) -> list[Any]:
        """Returns the reply without its token. Retries at another node after any error but ERR."""
        while await wait_until_resumed(self._signals):
            route, send_ns = self._random.choice(self._routes), time.monotonic_ns()
            command = [name, *arguments, "COUNT", PAGE_ROW_COUNT, *self._session_option]
            reply = await call_once(route.get_endpoint(), command, timeout_s=1.5)
            if not isinstance(reply, ErrorReply):
                self._session_option = ["SESSION", reply[-1]]
                return reply[:-1]
            if reply.get_code() == "ERR":
                request = Request(name, send_ns, time.monotonic_ns(), node_id=route.node.node_id)
                request = request._replace(cursor_ns=self._cursor_ns)
                self.recorder.history.rejected_cursors.append(apply_error(request, reply))
                break
            await asyncio.sleep(0.05)
        raise CopyEndedError

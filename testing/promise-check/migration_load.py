"""Backfills that race with live writes, and a reader of the changes feed, in their own process."""

import asyncio
import itertools
import random
import time

from connection import call_once
from recorder import Command, Node, Recorder, Route, apply_error
from records import UPDATED_PREFIX, FeedPass, Read, Request
from replies import parse_value_id, parse_version
from resp import Argument, ErrorReply
from workload import BULK_DEADLINE_MS, Signals, repeat_action, wait_until_resumed


class MigrationLoad:
    def __init__(self, name: str, nodes: list[Node], seed: str, signals: Signals) -> None:
        self.recorder = Recorder(name, nodes)
        self._routes = [Route(node.region, node) for node in nodes]
        self._random = random.Random(f"{seed}:{name}")
        self._signals = signals
        self._serial_numbers = itertools.count()
        self._cursor = b"NOW"
        self._cursor_ns = time.monotonic_ns()
        self._session_option: list[Argument] = []

    async def run_clients(self) -> None:
        await asyncio.gather(
            repeat_action(self._signals, 0.3, self._read_feed_pass),
            *(repeat_action(self._signals, 0.3, self._backfill_key) for _ in range(8)),
        )
        await self.recorder.finish_requests(timeout_s=5)

    async def _backfill_key(self) -> None:
        if self._signals.suspend_backfills.is_set():
            return
        keys = [f"backfill:{next(self._serial_numbers)}"]
        commands = [
            Command("CSET", keys, is_backfill=True),
            Command("CMSET", keys, deadline_ms=BULK_DEADLINE_MS, is_bulk=True, is_backfill=True),
            Command(self._random.choice(["CSET", "CDEL", "CGET"]), keys),
        ]
        for command in self._random.sample(commands, len(commands)):
            future = self.recorder.submit_command(self._random.choice(self._routes), command)
            await asyncio.wait([future], timeout=self._random.choice([0, 0.02, 1, 1]))
            self.recorder.submit_command(self._random.choice(self._routes), Command("CGET", keys))

    async def _read_feed_pass(self) -> None:
        """Takes each page from a random node. All pages form one session."""
        history, start_ns = self.recorder.history, time.monotonic_ns()
        changes: list[Read] = []
        is_initial = self._cursor == b"NOW"
        while await wait_until_resumed(self._signals):
            route = self._random.choice(self._routes)
            count = self._random.choice([200, 5000])
            arguments = ["CHANGES", self._cursor, "COUNT", count, *self._session_option]
            send_ns = time.monotonic_ns()
            reply = await call_once(route.get_endpoint(), arguments, timeout_s=1.5)
            request = Request(
                "CHANGES",
                send_ns,
                time.monotonic_ns(),
                client_region=route.client_region,
                node_id=route.node.node_id,
                session="feed",
                step=next(self._serial_numbers),
                requested_confidence=0,
                cursor_ns=self._cursor_ns,
            )
            if isinstance(reply, ErrorReply):
                if reply.get_code() == "ERR":
                    history.rejected_cursors.append(apply_error(request, reply))
                    self._cursor, self._cursor_ns = b"NOW", request.receive_ns
                    return
                await asyncio.sleep(0.05)
                continue
            self._cursor, is_caught_up, rows, token = reply
            self._session_option = ["SESSION", token]
            for key, value, version in rows:
                if key.decode().startswith(UPDATED_PREFIX):
                    continue
                value_id = parse_value_id(key.decode(), value)
                changes.append(Read(request, key.decode(), value_id, parse_version(version)))
            if is_caught_up:
                history.reads += changes
                feed_pass = FeedPass(start_ns, request.receive_ns, changes, is_initial)
                history.feed_passes.append(feed_pass)
                self._cursor_ns = start_ns
                return

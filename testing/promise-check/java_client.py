"""Runs the Java client in ClientDriver.java, and records its calls.

An input line has these fields: call id, command name, session, token to import, confidence,
deadline, keys, hexadecimal values and the caller's timeout. An output line has the call id, the
items and the exported token, separated by tabs. An item is a key index, two times and an outcome.
"""

import asyncio
import itertools
import signal
from pathlib import Path

from cluster import LAUNCHER, ClusterError
from recorder import WRITE_COMMANDS, Command, Recorder, Result
from records import DEFAULT_DEADLINE_MS, OK, Read, Request, Write
from replies import build_value, parse_value_id

# Reads each key every 0.2 ms for 200 ms, so a read follows every acknowledgement at once.
POLL = "POLL"
# For 200 ms, follows each read at confidence 1, which never hits, at once by an ordinary one.
ALTERNATE = "ALTERNATE"
JVM_OPTIONS = ("-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1")
ABSENT = "-"
DEFAULT_CACHE_BYTES = 16 << 20
MAXIMUM_LINE_BYTES = 64 << 20


def find_class_path() -> str:
    """Returns the jars of a distribution, or else of the build that the launcher used last."""
    builds = [jars.parent for jars in LAUNCHER.parent.glob(".build/*/lib")] or [LAUNCHER.parent]
    return f"{max(builds, key=lambda build: build.stat().st_mtime).resolve()}/lib/*"


class JavaClient:
    """One process. `name` starts with its region. CMSET stands for a `BulkWriter`."""

    _process: asyncio.subprocess.Process
    _output_task: asyncio.Task[None]

    def __init__(
        self, name: str, recorder: Recorder, cache_bytes: int = DEFAULT_CACHE_BYTES
    ) -> None:
        self.name = name
        self._recorder = recorder
        self._cache_bytes = cache_bytes
        self._call_ids = itertools.count()
        self._outstanding: dict[str, asyncio.Future[list[str]]] = {}

    async def start_process(self) -> None:
        self._process = await asyncio.create_subprocess_exec(
            *("java", *JVM_OPTIONS, "-cp", find_class_path()),
            Path(__file__).with_name("ClientDriver.java"),
            self.name[0],
            str(self._cache_bytes),
            *(node.addresses[self.name[0]] for node in self._recorder.nodes),
            stdin=asyncio.subprocess.PIPE,
            stdout=asyncio.subprocess.PIPE,
            limit=MAXIMUM_LINE_BYTES,
            start_new_session=True,  # Like a node, since Linux divides CPU time by session.
        )
        assert self._process.stdout is not None
        if await self._process.stdout.readline() != b"connected\n":
            raise ClusterError(f"Java client {self.name} did not connect")
        self._output_task = asyncio.create_task(self._read_output(self._process.stdout))

    async def kill_process(self) -> None:
        self._process.kill()
        await self._process.wait()
        await self._output_task

    def set_paused(self, is_paused: bool) -> None:
        self._process.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)

    async def run_command(self, command: Command) -> Result:
        """Uses the client's default session, unless `command` names one."""
        value_ids = [self._recorder.create_value_id(command) for _ in command.keys]
        values = [
            build_value(key, value_id, command.padding_size).hex() if value_id else ABSENT
            for key, value_id in zip(command.keys, value_ids)
        ]
        call_id = str(next(self._call_ids))
        fields = [
            call_id,
            command.name,
            command.session or ABSENT,
            command.tokens[0].decode() if command.tokens else ABSENT,
            str(command.get_confidence()),
            str(command.deadline_ms or DEFAULT_DEADLINE_MS),
            ",".join(command.keys),
            ",".join(values),
            str(command.caller_timeout_ms or ABSENT),
        ]
        if self._output_task.done():
            raise ClusterError(f"Java client {self.name} has exited")
        future = self._outstanding[call_id] = asyncio.get_running_loop().create_future()
        assert self._process.stdin is not None
        self._process.stdin.write(f"{' '.join(fields)}\n".encode())
        *items, token = await future
        if command.name not in (POLL, ALTERNATE) and len(items) != len(command.keys):
            raise ClusterError(f"Java client {self.name} returned {items} for {command}")
        outcomes = [self._record_item(command, value_ids, item) for item in items]
        return Result(next((code for code in outcomes if code != OK), OK), token.encode())

    async def _read_output(self, output: asyncio.StreamReader) -> None:
        while (line := await output.readline()).endswith(b"\n"):
            call_id, *fields = line.decode().rstrip("\n").split("\t")
            self._outstanding.pop(call_id).set_result(fields)
        for future in self._outstanding.values():
            future.set_exception(ClusterError(f"Java client {self.name} exited during a call"))

    def _record_item(self, command: Command, value_ids: list[str | None], item: str) -> str:
        """Returns the item's outcome."""
        key_index, send_ns, receive_ns, outcome, *fields = item.split(" ")
        key, history = command.keys[int(key_index)], self._recorder.history
        shard, is_write = self._recorder.get_shard(key), command.name in WRITE_COMMANDS
        request = Request(
            command.name,
            int(send_ns),
            int(receive_ns),
            outcome,
            message="" if outcome == OK else " ".join(fields) or outcome,
            client_region=self.name[0],
            # A read depends on no single node. A write may fail with the local voter.
            node_id=f"{self.name[0]}{shard}" if is_write else self.name,
            session=command.session,
            step=command.step,
            requested_confidence=command.get_confidence(),
            deadline_ms=command.caller_timeout_ms or command.deadline_ms or DEFAULT_DEADLINE_MS,
            # A `BulkWriter` repeats refused rows past their deadline.
            is_tagged=not command.is_bulk,
            shards=(shard,),
            is_bulk=command.is_bulk,
            java_client=self.name,
        )
        history.requests.append(request)
        if is_write:
            version = int(fields[0]) if outcome == OK and fields else None
            history.writes.append(Write(request, key, value_ids[int(key_index)], version))
        elif outcome == OK:
            version_text, confidence, path, value = fields
            value_id = parse_value_id(key, None if value == ABSENT else bytes.fromhex(value))
            history.reads.append(
                Read(request, key, value_id, int(version_text), float(confidence), path.lower())
            )
        return outcome

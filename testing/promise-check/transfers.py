"""Phases that run import, export and backup under load and faults, and record their files."""

import asyncio
import base64
import json
import re
import time
from pathlib import Path

from cluster import Cluster, ClusterError, run_launcher, wait_until
from records import UPDATED_PREFIX, Export, History, Request, Write
from replies import build_value, parse_value_id

IMPORTED_ROW_COUNT = 6000
IMPORT_ROWS_PER_S = 1000
# A resumed import writes nothing until the requests of the interrupted run have expired.
RESUME_DELAY_S = 20
BASE64_PREFIX = "base64:"


class Transfers:
    """All commands get the address of node a0, and the faults hit that node."""

    def __init__(self, cluster: Cluster, history: History) -> None:
        self._cluster = cluster
        self._history = history
        self._backup_file = cluster.directory / "backup"
        self._backup_period_ns: tuple[int, int] | None = None

    async def import_with_interruptions(self) -> None:
        """Kills the first run of the import, and its node while the second waits and sends."""
        value_ids = {f"imported:{row}": f"import.{row}" for row in range(IMPORTED_ROW_COUNT)}
        file = self._cluster.directory / "import.jsonl"
        rows = ({"key": k, "value": build_value(k, v, 0).decode()} for k, v in value_ids.items())
        file.write_text("".join(json.dumps(row) + "\n" for row in rows))
        arguments = [file, f"--rate={IMPORT_ROWS_PER_S}"]

        async def restart_node(delay_s: float) -> None:
            await asyncio.sleep(delay_s)
            await self._cluster.kill_nodes("a0")
            await self._cluster.restart_nodes("a0")

        async def is_importer_connected() -> bool:
            """The importer learns of b0 from its only seed, which must run until then."""
            reply = await self._cluster.call_node("b0", "CLIENT", "LIST")
            return isinstance(reply, bytes) and re.search(rb" topology=\d", reply) is not None

        async def is_importer_disconnected() -> bool:
            return not await is_importer_connected()

        async def has_imported_rows() -> bool:
            reply = await self._cluster.call_node("a0", "GET", f"imported:{IMPORT_ROWS_PER_S}")
            return isinstance(reply, bytes)

        async def restart_node_twice() -> None:
            await wait_until("the second import is connected", is_importer_connected)
            sending_start_s = time.monotonic() + RESUME_DELAY_S
            await restart_node(3)
            await restart_node(sending_start_s + 3 - time.monotonic())

        start_ns = time.monotonic_ns()
        first_run = asyncio.create_task(run_tool(self._cluster, "import", *arguments))
        try:
            await wait_until("the first import has stored rows", has_imported_rows)
        finally:
            first_run.cancel()
        await wait_until("the first import is disconnected", is_importer_disconnected)
        await asyncio.gather(run_tool(self._cluster, "import", *arguments), restart_node_twice())
        request = Request("SET", start_ns, time.monotonic_ns())
        self._history.writes += [Write(request, k, v, None) for k, v in value_ids.items()]

    async def export_after_freeze(self) -> None:
        """The export starts while its node is paused and 3 s behind."""

        async def resume_node() -> None:
            await asyncio.sleep(1)
            await self._cluster.resume_node("a0")

        self._cluster.pause_node("a0")
        await asyncio.sleep(3)
        export, _ = await asyncio.gather(export_rows(self._cluster), resume_node())
        self._history.exports.append(export)

    async def back_up_under_load(self) -> None:
        start_ns = time.monotonic_ns()
        await run_tool(self._cluster, "backup", self._backup_file)
        self._backup_period_ns = (start_ns, time.monotonic_ns())

    def has_backup(self) -> bool:
        return self._backup_period_ns is not None

    async def restore_backup(self, target: Cluster) -> None:
        """Records the restored rows as an export of the original cluster during the backup."""
        assert self._backup_period_ns is not None
        await run_tool(target, "restore", self._backup_file)
        restored = await export_rows(target)
        self._history.exports.append(Export(*self._backup_period_ns, restored.value_ids))


async def run_tool(cluster: Cluster, name: str, *arguments: str | Path) -> None:
    await run_launcher(name, *map(str, arguments), f"--address={cluster.nodes[0].addresses['a']}")


async def export_rows(cluster: Cluster) -> Export:
    file = cluster.directory / "export.jsonl"
    start_ns = time.monotonic_ns()
    await run_tool(cluster, "export", file)
    end_ns = time.monotonic_ns()
    return Export(start_ns, end_ns, await asyncio.to_thread(read_value_ids, file))


def read_value_ids(file: Path) -> dict[str, str | None]:
    value_ids: dict[str, str | None] = {}
    for line in file.read_bytes().splitlines():
        row = json.loads(line)
        key, value = row["key"], row["value"]
        if key.startswith(UPDATED_PREFIX):
            continue
        if key in value_ids:
            raise ClusterError(f"{file} has key {key} twice")
        if row.get("encoding") == "base64" and value.startswith(BASE64_PREFIX):
            content = base64.b64decode(value.removeprefix(BASE64_PREFIX))
        else:
            content = value.encode()
        value_ids[key] = parse_value_id(key, content)
    return value_ids

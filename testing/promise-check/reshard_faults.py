"""Phases that add a shard and remove it again, each time with a fault at a random handoff step."""

import asyncio
import contextlib
import random
import shutil
import signal
import sys
import tempfile
import time
from asyncio.subprocess import Process
from collections.abc import AsyncIterator, Awaitable, Callable

from bursts import Bursts
from cluster import LAUNCHER, Cluster, ClusterError, wait_until
from recorder import SLOT_COUNT, Recorder
from records import Interval
from workload import HOT_KEYS

COMMAND_TIMEOUT_S = 150
# The values of `move_phase` in the source's INFO.
SOURCE_PHASES = ["copying", "sealed", "closed", "proposed", "committed", "released"]

# Gets the source shard, the destination shard and the running command.
Fault = Callable[[int, int, asyncio.Task[str]], Awaitable[None]]


class ReshardFaults:
    def __init__(self, cluster: Cluster, recorder: Recorder, seed: str) -> None:
        self._cluster = cluster
        self._bursts = Bursts(recorder)
        self._random = random.Random(f"{seed}:reshard")
        self._timeline = cluster.timeline
        self._shard_count = self._added_shard = len({node.shard for node in cluster.nodes})
        self._timeline.moving_shards = tuple(range(self._shard_count + 1))
        self._set_added_nodes_required(False)

    def list_phases(self, has_node_faults: bool) -> list[Callable[[], Awaitable[None]]]:
        if has_node_faults:
            return [
                self.kill_source_voter,
                self.erase_destination_voter,
                self.kill_source_shard,
                self.kill_destination_shard,
                self.freeze_region_across_move,
                self.isolate_region_across_move,
                self.restore_disks_from_before_moves,
            ]
        return [
            self.reshard_without_fault,
            self.isolate_key_during_flash_sale,
            self.kill_reshard_command,
            self.run_two_reshard_commands,
            self.race_commands_of_two_hosts,
            self.resume_outdated_reshard_command,
        ]

    async def reshard_without_fault(self) -> None:
        await self._grow_and_shrink(None)

    async def isolate_key_during_flash_sale(self) -> None:
        async def run_sale(source: int, destination: int, command: asyncio.Task[str]) -> None:
            await self._bursts.run_flash_sale()

        option = f"--isolate-key={HOT_KEYS[0]}"
        await self._reshard(self._shard_count + 1, run_sale, option, first_phase="copying")
        await self._reshard(self._shard_count, run_sale, first_phase="copying")

    async def kill_reshard_command(self) -> None:
        """Kills it while it starts the added nodes, and during each handoff."""

        async def kill_command(source: int, destination: int, command: asyncio.Task[str]) -> None:
            command.cancel()

        with contextlib.suppress(TimeoutError):
            first_run = self._run_command(f"--shards={self._shard_count + 1}")
            await asyncio.wait_for(first_run, self._random.uniform(1, 4))
        await self._grow_and_shrink(kill_command)

    async def run_two_reshard_commands(self) -> None:
        """Two equal commands start together; during a handoff, a third asks for the reverse."""

        async def reverse_move(source: int, destination: int, command: asyncio.Task[str]) -> None:
            with contextlib.suppress(ClusterError):
                await self._run_command(f"--shards={self._shard_count + (source > destination)}")

        for shard_count in (self._shard_count + 1, self._shard_count):
            await self._reshard(shard_count, reverse_move, command_count=2)

    async def race_commands_of_two_hosts(self) -> None:
        """No file lock separates them, and they ask for different maps."""
        await self._reshard(self._shard_count + 1, None)
        self._set_added_nodes_required(False)
        isolation = (f"--shards={self._shard_count + 1}", f"--isolate-key={HOT_KEYS[0]}")
        async with (
            self._spawn_remote_command(*isolation) as first,
            self._spawn_remote_command(f"--shards={self._shard_count}") as second,
        ):
            await asyncio.wait([asyncio.create_task(p.wait()) for p in (first, second)], timeout=30)
        await self._reshard(self._shard_count, None)

    async def resume_outdated_reshard_command(self) -> None:
        """It is paused during its handoff, until another has removed the shard and added it."""
        await self._reshard(self._shard_count + 1, None)
        self._set_added_nodes_required(False)
        epochs = {self._added_shard: (await self._read_move(self._added_shard))[0]}
        async with self._spawn_remote_command(f"--shards={self._shard_count}") as process:
            await self._wait_for_phase(epochs, "copying", lambda: process.returncode is not None)
            process.send_signal(signal.SIGSTOP)
            await self._reshard(self._shard_count, None)
            await self._reshard(self._shard_count + 1, None)
            self._set_added_nodes_required(False)
            process.send_signal(signal.SIGCONT)
            await asyncio.wait([asyncio.create_task(process.wait())], timeout=30)
        await self._reshard(self._shard_count, None)

    async def kill_source_voter(self) -> None:
        await self._grow_and_shrink(lambda source, *_: self._kill_voters(source, 1))

    async def erase_destination_voter(self) -> None:
        await self._grow_and_shrink(
            lambda _, destination, __: self._kill_voters(destination, 1, is_erased=True)
        )

    async def kill_source_shard(self) -> None:
        await self._grow_and_shrink(lambda source, *_: self._kill_voters(source, 3))

    async def kill_destination_shard(self) -> None:
        await self._grow_and_shrink(lambda _, destination, __: self._kill_voters(destination, 3))

    async def freeze_region_across_move(self) -> None:
        """One region's nodes, but the destination's, wake with the old map and old requests."""

        async def freeze_nodes(source: int, destination: int, command: asyncio.Task[str]) -> None:
            region, start_ns = self._random.choice(self._timeline.regions), time.monotonic_ns()
            nodes = self._cluster.list_current_nodes()
            node_ids = [n.node_id for n in nodes if n.region == region and n.shard != destination]
            for node_id in node_ids:
                self._cluster.pause_node(node_id)
            await asyncio.wait([command], timeout=self._random.choice([0.25, 2, 15]))
            await self._recover_nodes(self._cluster.resume_node, node_ids, start_ns)

        await self._grow_and_shrink(freeze_nodes)

    async def isolate_region_across_move(self) -> None:
        async def cut_links(source: int, destination: int, command: asyncio.Task[str]) -> None:
            region = self._random.choice(self._timeline.regions)
            await self._cluster.set_incoming_links_cut(region, True)
            await asyncio.wait([command], timeout=self._random.choice([1, 12]))
            await self._cluster.set_incoming_links_cut(region, False)

        await self._grow_and_shrink(cut_links)

    async def restore_disks_from_before_moves(self) -> None:
        """One voter returns with slots that have left; another with slots that have come back."""
        first_id, second_id = self._choose_voters(0, 2)
        await self._cluster.copy_disks(first_id)
        await self._cluster.copy_disks(second_id)
        for node_id, added_count in ((first_id, 1), (second_id, 0)):
            await self._reshard(self._shard_count + added_count, None)
            await self._cluster.restore_disks(node_id)
            await self._cluster.restart_nodes(node_id)

    async def grow_for_final_reads(self) -> None:
        await self._reshard(self._shard_count + 1, None)
        self._cluster.nodes = self._cluster.list_current_nodes()

    async def _grow_and_shrink(self, fault: Fault | None) -> None:
        await self._reshard(self._shard_count + 1, fault)
        await self._reshard(self._shard_count, fault)

    async def _reshard(
        self,
        shard_count: int,
        fault: Fault | None,
        option: str = "",
        first_phase: str = "",
        command_count: int = 1,
    ) -> None:
        """A command may fail beside `fault`. The same command then has to succeed."""
        is_growing = shard_count > self._shard_count
        option = option or f"--shards={shard_count}"
        if not is_growing:
            self._set_added_nodes_required(False)
        has_succeeded = False
        if fault is not None:
            sources = range(self._shard_count) if is_growing else [self._added_shard]
            epochs = {shard: (await self._read_move(shard))[0] for shard in sources}
            commands = [
                asyncio.create_task(self._run_command(option)) for _ in range(command_count)
            ]
            completion = asyncio.gather(*commands, return_exceptions=True)
            try:
                phase = first_phase or self._random.choice(SOURCE_PHASES)
                source = await self._wait_for_phase(epochs, phase, completion.done)
                self._cluster.log_event(f"  shard {source} has reached {phase}")
                await asyncio.sleep(self._random.uniform(0, 0 if first_phase else 0.08))
                await fault(source, self._added_shard if is_growing else 0, commands[0])
                has_succeeded = isinstance((await completion)[0], str) and command_count == 1
            finally:
                completion.cancel()
        if not has_succeeded:
            await self._run_command(option)
        await wait_until(f"all nodes list {shard_count} shards", lambda: self._has_map(shard_count))
        if is_growing:
            self._set_added_nodes_required(True)
        await asyncio.sleep(2)

    async def _run_command(self, option: str) -> str:
        self._cluster.log_event(f"  reshard {option}")
        try:
            command = self._cluster.run_command("reshard", option)
            output = await asyncio.wait_for(command, COMMAND_TIMEOUT_S)
        except (ClusterError, TimeoutError) as error:
            self._cluster.log_event(f"  reshard {option} failed: {error!r}")
            raise ClusterError(f"reshard {option} failed: {error!r}") from error
        self._cluster.log_event(f"  reshard {option} returned: {output!r}")
        return output

    @contextlib.asynccontextmanager
    async def _spawn_remote_command(self, *options: str) -> AsyncIterator[Process]:
        """Runs the command for several hosts, on a copy of the topology file."""
        directory = tempfile.mkdtemp(prefix="operator-", dir=self._cluster.directory)
        file = shutil.copy(self._cluster.directory / "topology.json", directory)
        self._cluster.log_event(f"  reshard {options} in {directory}")
        with open(f"{directory}/output.txt", "w") as output:
            arguments = ("cluster", "reshard", f"--topology={file}", *options)
            process = await asyncio.create_subprocess_exec(
                LAUNCHER, *arguments, stdout=output, stderr=output
            )
        try:
            yield process
        finally:
            if process.returncode is None:
                process.kill()
            await process.wait()

    async def _read_move(self, shard: int) -> tuple[int, str]:
        """Returns the epoch and the phase of the shard's latest move."""
        fields = await self._cluster.read_info(f"a{shard}")
        return int(fields.get("move_epoch", 0)), fields.get("move_phase", "")

    async def _wait_for_phase(
        self, previous_epochs: dict[int, int], first_phase: str, has_ended: Callable[[], bool]
    ) -> int:
        """Returns the shard whose new move has reached `first_phase`."""
        phases = SOURCE_PHASES[SOURCE_PHASES.index(first_phase) :]
        while not has_ended():
            for shard, previous_epoch in previous_epochs.items():
                epoch, phase = await self._read_move(shard)
                if epoch > previous_epoch and phase in phases:
                    return shard
            await asyncio.sleep(0.01)
        raise ClusterError(f"reshard ended before any move_phase was {first_phase}; see events.txt")

    async def _has_map(self, shard_count: int) -> bool:
        """Whether all nodes report the same slots per shard, and each slot once."""
        nodes = self._cluster.list_current_nodes()
        replies = [await self._cluster.call_node(node.node_id, "TOPOLOGY") for node in nodes]
        maps = [[shard[0] for shard in r[4]] if isinstance(r, list) else [] for r in replies]
        slots = [s for ranges in maps[0] for low, high in ranges for s in range(low, high + 1)]
        is_complete = sorted(slots) == list(range(SLOT_COUNT)) and all(maps[0])
        return is_complete and len(maps[0]) == shard_count and maps.count(maps[0]) == len(maps)

    def _choose_voters(self, shard: int, region_count: int) -> list[str]:
        regions = self._random.sample(self._timeline.regions, region_count)
        return [f"{region}{shard}" for region in regions]

    async def _kill_voters(self, shard: int, count: int, is_erased: bool = False) -> None:
        node_ids, start_ns = self._choose_voters(shard, count), time.monotonic_ns()
        await self._cluster.kill_nodes(*node_ids)
        for node_id in node_ids if is_erased else []:
            shutil.rmtree(self._cluster.get_data_directory(node_id))
        await asyncio.sleep(self._random.choice([0, 3]))
        await self._recover_nodes(self._cluster.restart_nodes, node_ids, start_ns)

    async def _recover_nodes(
        self, action: Callable[[str], Awaitable[None]], node_ids: list[str], start_ns: int
    ) -> None:
        """`action` may fail for a node that the command removes meanwhile."""

        async def recover_node(node_id: str) -> None:
            async def is_removed() -> bool:
                return all(node.node_id != node_id for node in self._cluster.list_current_nodes())

            try:
                await action(node_id)
            except (ClusterError, KeyError, ProcessLookupError) as error:
                self._timeline.not_serving.append(Interval(node_id, start_ns, time.monotonic_ns()))
                await wait_until(f"node {node_id} is removed, after {error!r}", is_removed)
                self._cluster.forget_outage(node_id)

        await asyncio.gather(*map(recover_node, node_ids))

    def _set_added_nodes_required(self, is_required: bool) -> None:
        """They have to answer from the end of a growth until the next command starts."""
        outages, now_ns = self._timeline.unresponsive, time.monotonic_ns()
        if is_required:
            outages[:] = [item._replace(end_ns=min(item.end_ns, now_ns)) for item in outages]
        else:
            node_ids = [f"{region}{self._added_shard}" for region in self._timeline.regions]
            outages += [Interval(node_id, now_ns, sys.maxsize) for node_id in node_ids]

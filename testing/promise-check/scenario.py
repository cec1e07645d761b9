"""Runs one cluster through all fault phases under load, and returns what was recorded.

- `freeze_nodes`: SIGSTOP of W-1 nodes for 8 s, while requests queue in their sockets.
- `pause_nodes_briefly`, `stall_majority`: SIGSTOP of W-1 nodes for 20 to 600 ms; of N-W+1 nodes for
  2 s.
- `restore_old_disks`: `kill -9` and restart, then the same on an older copy of the data.
- `damage_disks`: `kill -9`, and bytes flipped in the log or the database.
- `erase_all_copies_but_one`: Only W replicas are connected. All W are killed, W-1 are erased, and
  the intact one restarts last.
- `kill_all_nodes`: `kill -9` of all nodes; in half of the runs the markers are deleted too, as in a
  reboot.
- `cut_one_link`, `lose_packets`: A cut in one or both directions; 2% loss with jitter on all links.
- `delay_writes_on_fresh_connections`: A connection's first write arrives after its sender gave up
  and wrote the key again: from clients, and with two shards from a forwarding node.
- `end_idle_periods`: Traffic stops until the shard is idle, ten times. Then comes a write, beside a
  paused node in half of the cases, a read, or all traffic.
- `run_flash_sale`: 5,000 writes/s on one key.
- `follow_cold_keys`: 600 cold keys written at once, each read in the far region upon its
  acknowledgement.
- `follow_bursts_behind_flapping_links`: 200,000 calm reads calibrate the estimator in `c`. Then all
  links into `c` flap, and three outages each hide 2,000 writes that `c` reads at p = 0.99 upon
  their acknowledgement.

Operations:

- `restart_nodes_in_turn`: SIGTERM and a restart of each node. Requests have to succeed for 1.5 s
  after the signal.
- `import_with_interruptions`: `import` is killed and run again; then the node that it was given is
  killed.
- `export_after_freeze`: `export` starts at a node that has been paused for 3 s.
- `back_up_under_load`: `backup`; after the run, `restore` into a cluster with one more shard.
- `replace_paused_node`: `cluster replace-node` for a paused node, which then wakes with requests in
  its sockets and has to exit.
- `erase_original_nodes`: After the replacement, each other node restarts on an empty disk.

Java clients:

Four client processes, three with a near cache, use the same keys in every phase, and are paused for
4 to 300 ms at random. They read cached keys every 0.2 ms, overlap and abandon writes, and move
sessions by token among themselves and to raw connections. Of consecutive equal hits, the first and
the last are recorded.

- `isolate_regions_briefly`, `partition_one_region`: A region hears nothing for 10 ms to 3 s, while
  the others acknowledge writes.
- `load_behind_paused_client`: A client's cached rows change while it is paused, and 70,000 more
  rows follow.
- `stop_lease_holders`: A key is written just after its lease holder is paused or killed.
- `alternate_misses_and_hits`: Each read at confidence 1 is followed at once by one that can hit.
- `overwrite_behind_paused_voter`: A caller gives up on a write, by its deadline or by `orTimeout`,
  and writes the key again.
- `add_and_remove_read_replica`, `remove_and_add_read_replica`: Under load; the second reuses the
  node's id.
- `pause_copies_in_turn`, `kill_voter_of_frozen_read_replica`: Reads move to a copy just as it
  wakes.
- `erase_all_read_replicas`, `erase_one_region`: `kill -9`, and a restart on empty disks.

purge_faults.py, reshard_faults.py and upgrade.py describe the phases of their scenarios.
"""

import asyncio
import faulthandler
import gc
import multiprocessing
import os
import pickle
import random
import signal
import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from bulk_load import BulkLoad, SortedFileCounter
from bursts import Bursts
from cluster import Cluster, ClusterError, wait_until
from faults import Faults
from flapping import FlappingLinks
from idle import IdlePeriods
from java_load import JavaLoad
from late_writes import LateWrites
from lease_faults import LeaseFaults
from migration_load import MigrationLoad
from mirror_load import MirrorLoad
from purge_faults import PurgeFaults
from read_replica_faults import ReadReplicaFaults
from recorder import Command, Node, Recorder, Route
from records import OK, History, Interval, Read, Timeline, is_purge_bound
from replacement import ConfiguredCluster
from reshard_faults import ReshardFaults
from roaming_load import RoamingLoad
from transfers import Transfers
from turnover_load import TOMBSTONE_RETENTION_S, TurnoverLoad
from update_load import UpdateLoad
from upgrade import Upgrade
from workload import ITEM_KEYS, Signals, Workload

PHASE_TAIL_S = 2
LOAD_EXIT_TIMEOUT_S = 180
DEFAULT_RETENTION_S = 3600
MAX_FINAL_PASS_COUNT = 10

Phase = Callable[[], Awaitable[None]]
PhaseSet = Literal[
    "faults", "operations", "replacement", "upgrade", "mixed", "rolling", "purge", "reshard", "moves"
]
LoadType = type[
    Workload | BulkLoad | JavaLoad | MigrationLoad | MirrorLoad | TurnoverLoad | UpdateLoad
]


@dataclass(frozen=True)
class Scenario:
    ack_hold: str
    regions: str = "abc"
    round_trips_ms: str = "12,70,62"
    shard_count: int = 1
    settings: tuple[str, ...] = ()
    phase_set: PhaseSet = "faults"
    has_bulk_load: bool = False
    is_secure: bool = False
    has_java_load: bool = False
    has_migration_load: bool = False
    has_read_replicas: bool = False
    is_purging: bool = False
    # Empty for all phases.
    phase_names: tuple[str, ...] = ()

    def needs_previous_release(self) -> bool:
        return self.phase_set in ("upgrade", "mixed", "rolling")

    def has_update_load(self) -> bool:
        """Updates need a finalized upgrade."""
        return not self.needs_previous_release()

    def is_resharding(self) -> bool:
        return self.phase_set in ("reshard", "moves")

    def get_retention_s(self) -> int:
        return TOMBSTONE_RETENTION_S if self.is_purging else DEFAULT_RETENTION_S


# Forces cache misses, stream overflows and snapshots.
SMALL_BUFFERS = ("cache_size_mb=1", "stream_buffer_mb=4", "log_retention_mb=1")
# Anti-entropy would hide a row that replication, a catch-up or a purge has lost at one node.
NO_REPAIR = ("repair_rows_per_second=0",)
FIVE_REGIONS = ("abcde", "12,70,62,30,62,55,25,20,45,40")
SCENARIOS = {
    "always": Scenario("always", shard_count=2),
    "five": Scenario("always", *FIVE_REGIONS),
    "five-no-repair": Scenario("always", *FIVE_REGIONS, settings=NO_REPAIR),
    "off": Scenario("off", shard_count=2),
    "adaptive": Scenario("adaptive"),
    "small-buffers": Scenario("always", settings=SMALL_BUFFERS),
    # The cache is too small for the load, so reads also find rows that wait for their file.
    "bulk": Scenario(
        "always", settings=("cache_size_mb=4", "log_retention_mb=256"), has_bulk_load=True
    ),
    "secure": Scenario("always", shard_count=2, is_secure=True),
    "upgrade": Scenario("always", shard_count=2, phase_set="upgrade"),
    "upgrade-mixed": Scenario(
        "always", shard_count=2, settings=NO_REPAIR, phase_set="mixed", has_migration_load=True
    ),
    "upgrade-rolling": Scenario(
        "always", phase_set="rolling", has_java_load=True, has_read_replicas=True
    ),
    "operations": Scenario("always", phase_set="operations"),
    "replacement": Scenario("always", phase_set="replacement"),
    "near-cache": Scenario("always", shard_count=2, has_java_load=True, has_migration_load=True),
    "near-cache-small": Scenario("always", settings=SMALL_BUFFERS, has_java_load=True),
    "read-replicas": Scenario(
        "always", has_java_load=True, has_migration_load=True, has_read_replicas=True
    ),
    # Without the hold, copies differ for longer, so only the session mechanisms keep the order.
    "read-replicas-off": Scenario("off", has_java_load=True, has_read_replicas=True),
    "migration": Scenario("off", shard_count=2, settings=NO_REPAIR, has_migration_load=True),
    "purge": Scenario(
        "always", phase_set="purge", has_java_load=True, has_migration_load=True, is_purging=True
    ),
    "purge-read-replicas": Scenario(
        "off",
        settings=(*NO_REPAIR, "cache_size_mb=1"),
        phase_set="purge",
        has_migration_load=True,
        has_read_replicas=True,
        is_purging=True,
    ),
    "reshard": Scenario("always", phase_set="reshard", has_java_load=True, has_migration_load=True),
    "moves": Scenario(
        "always", shard_count=2, phase_set="moves", has_java_load=True, has_migration_load=True
    ),
    "moves-purge": Scenario(
        "off", settings=NO_REPAIR, phase_set="moves", has_migration_load=True, is_purging=True
    ),
    "moves-read-replicas": Scenario(
        "always",
        settings=(*NO_REPAIR, "cache_size_mb=1"),
        phase_set="moves",
        has_migration_load=True,
        has_read_replicas=True,
    ),
}


@dataclass
class Recording:
    history: History
    timeline: Timeline
    final_reads: list[Read]
    cluster_errors: list[str]
    sorted_file_count: int = 0
    repaired_row_count: int = 0
    logged_exceptions: Sequence[str] = ()


async def record_scenario(
    scenario: Scenario, seed: str, base_port: int, directory: Path, previous_launcher: Path | None
) -> Recording:
    cluster = (
        ConfiguredCluster(directory / "cluster", scenario.regions, base_port)
        if scenario.phase_set == "replacement"
        else Cluster(directory / "cluster", scenario.regions)
    )
    recording = Recording(History(), cluster.timeline, [], [])
    transfers = Transfers(cluster, recording.history)
    if scenario.needs_previous_release() and previous_launcher is not None:
        cluster.initial_launcher = previous_launcher
    try:
        settings = [f"ack_hold={scenario.ack_hold}", *scenario.settings]
        if scenario.is_secure:
            settings += await cluster.create_secrets()
        if scenario.is_purging:
            settings.append(f"tombstone_retention_s={TOMBSTONE_RETENTION_S}")
        await cluster.start_cluster(
            settings,
            f"--base-port={base_port}",
            f"--shards={scenario.shard_count}",
            f"--rtt-ms={scenario.round_trips_ms}",
            *(["--read-replicas=1"] if scenario.has_read_replicas else []),
        )
        recording.history.add_history(await load_items(cluster))
        await run_faults_under_load(scenario, cluster, seed, recording, transfers)
        await wait_until("all replicas have equal digests", lambda: are_digests_equal(cluster))
        recording.final_reads = await read_final_state(cluster, recording.history)
    except ClusterError as error:
        recording.cluster_errors.append(str(error))
    finally:
        await cluster.stop_cluster()
    recording.repaired_row_count = cluster.count_repaired_rows()
    recording.logged_exceptions = cluster.list_logged_exceptions()
    if transfers.has_backup():
        target = Cluster(directory / "restored", scenario.regions)
        try:
            shard_option = f"--shards={scenario.shard_count + 1}"
            await target.start_cluster([], f"--base-port={base_port}", shard_option)
            await transfers.restore_backup(target)
        except ClusterError as error:
            recording.cluster_errors.append(str(error))
        finally:
            await target.stop_cluster()
    return recording


async def load_items(cluster: Cluster) -> History:
    recorder = Recorder("load", cluster.nodes)
    route = Route("a", cluster.nodes[0])
    for start in range(0, len(ITEM_KEYS), 500):
        commands = [Command("CSET", [key]) for key in ITEM_KEYS[start : start + 500]]
        await asyncio.wait([recorder.submit_command(route, c) for c in commands], timeout=5)
    await recorder.finish_requests(timeout_s=1)
    return recorder.history


def run_load(
    load_type: LoadType,
    name: str,
    nodes: list[Node],
    seed: str,
    signals: Signals,
    output_file: Path,
) -> None:
    """Runs the clients of one process until `signals.stop` is set, and pickles their history."""
    gc.disable()  # A collection over the whole history would stall the clients.
    faulthandler.enable()  # Prints the stacks at SIGABRT.
    load = load_type(name, nodes, seed, signals)
    asyncio.run(load.run_clients())
    output_file.write_bytes(pickle.dumps(load.recorder.history))


async def run_faults_under_load(
    scenario: Scenario, cluster: Cluster, seed: str, recording: Recording, transfers: Transfers
) -> None:
    context = multiprocessing.get_context("spawn")
    signals = Signals(*(context.Event() for _ in Signals._fields))
    load_types: dict[str, LoadType] = dict.fromkeys(scenario.regions, Workload)
    if scenario.has_update_load():
        load_types["update"] = UpdateLoad
    if scenario.has_bulk_load:
        load_types["bulk"] = BulkLoad
    if scenario.has_java_load:
        load_types["java"] = JavaLoad
    if scenario.has_migration_load:
        load_types |= {"migration": MigrationLoad, "mirror": MirrorLoad, "turnover": TurnoverLoad}
    if scenario.is_resharding():
        load_types["roaming"] = RoamingLoad
    files = {name: cluster.directory / f"history-{name}" for name in load_types}
    processes = [
        context.Process(
            target=run_load, args=(load_types[name], name, cluster.nodes, seed, signals, file)
        )
        for name, file in files.items()
    ]
    for process in processes:
        process.start()
    recorder = Recorder("burst", cluster.nodes)
    file_counter = SortedFileCounter(cluster)
    phases = list_phases(scenario, cluster, seed, recorder, signals, transfers)

    async def are_clients_connected() -> bool:
        return not scenario.has_java_load or signals.java_connected.is_set()

    try:
        await wait_until("the Java clients are connected", are_clients_connected)
        for phase in phases:
            cluster.log_event(phase.__name__)
            start_ns = time.monotonic_ns()
            await phase()
            await asyncio.sleep(PHASE_TAIL_S)
            cluster.timeline.phases.append(Interval(phase.__name__, start_ns, time.monotonic_ns()))
            if scenario.has_bulk_load:
                recording.sorted_file_count = await asyncio.to_thread(file_counter.count_files)
    finally:
        signals.stop.set()
        await recorder.finish_requests(timeout_s=5)
        recording.history.add_history(recorder.history)
        cluster.log_event("end of the load")
        for process, (name, file) in zip(processes, files.items()):
            await asyncio.to_thread(process.join, LOAD_EXIT_TIMEOUT_S)
            if process.pid is not None and process.is_alive():
                os.kill(process.pid, signal.SIGABRT)
                await asyncio.to_thread(process.join)
            if process.exitcode != 0:
                recording.cluster_errors.append(f"load {name} exited with code {process.exitcode}")
                continue
            recording.history.add_history(pickle.loads(file.read_bytes()))
            file.unlink()


def list_phases(
    scenario: Scenario,
    cluster: Cluster,
    seed: str,
    recorder: Recorder,
    signals: Signals,
    transfers: Transfers,
) -> list[Phase]:
    faults, bursts = Faults(cluster, seed), Bursts(recorder)
    late_writes = LateWrites(cluster, recorder, signals)
    phases: list[Phase] = [
        IdlePeriods(cluster, recorder, signals, seed).end_idle_periods,
        FlappingLinks(cluster, recorder, signals).follow_bursts_behind_flapping_links,
        bursts.run_flash_sale,
        bursts.follow_cold_keys,
        faults.freeze_nodes,
        faults.pause_nodes_briefly,
        faults.stall_majority,
        faults.restore_old_disks,
        faults.damage_disks,
        faults.erase_all_copies_but_one,
        faults.kill_all_nodes,
        faults.cut_one_link,
        late_writes.delay_writes_on_fresh_connections,
        faults.lose_packets,
    ]
    if scenario.phase_set == "operations":
        phases = [
            faults.restart_nodes_in_turn,
            faults.freeze_nodes,
            transfers.import_with_interruptions,
            transfers.export_after_freeze,
            transfers.back_up_under_load,
        ]
    replica_faults = ReadReplicaFaults(cluster, seed)
    lease_faults = LeaseFaults(cluster, recorder, seed)
    if scenario.has_java_load:
        phases += [
            late_writes.overwrite_behind_paused_voter,
            lease_faults.isolate_regions_briefly,
            lease_faults.partition_one_region,
            lease_faults.load_behind_paused_client,
            lease_faults.stop_lease_holders,
            replica_faults.add_and_remove_read_replica,
        ]
    if scenario.has_read_replicas:
        phases += [
            replica_faults.pause_copies_in_turn,
            replica_faults.kill_voter_of_frozen_read_replica,
            replica_faults.erase_all_read_replicas,
            replica_faults.erase_one_region,
            replica_faults.remove_and_add_read_replica,
        ]
    purge_faults = PurgeFaults(cluster, recorder, signals, seed)
    if scenario.phase_set == "purge":
        phases = [
            purge_faults.restore_region_from_before_purge,
            purge_faults.reboot_shard_with_disk_from_before_purge,
            purge_faults.isolate_region_past_retention,
            purge_faults.kill_voters_between_purges,
            faults.freeze_nodes,
            faults.pause_nodes_briefly,
            faults.erase_all_copies_but_one,
            faults.lose_packets,
            late_writes.delay_writes_on_fresh_connections,
        ]
        if scenario.has_read_replicas:
            phases.append(purge_faults.stop_read_replicas_across_purge)
    last_phases: list[Phase] = []
    if scenario.is_resharding():
        reshard_faults = ReshardFaults(cluster, recorder, seed)
        phases = reshard_faults.list_phases(has_node_faults=scenario.phase_set == "moves")
        phases.append(faults.freeze_nodes)  # The negative controls need a long outage.
        last_phases = [reshard_faults.grow_for_final_reads]
    random.Random(seed).shuffle(phases)
    if scenario.has_java_load:
        phases.append(lease_faults.alternate_misses_and_hits)
    if isinstance(cluster, ConfiguredCluster):
        phases = [cluster.replace_paused_node, cluster.erase_original_nodes, bursts.run_flash_sale]
    if scenario.needs_previous_release():
        phases = list_upgrade_phases(scenario.phase_set, Upgrade(cluster, seed), faults)
    if scenario.phase_names:
        phases = [phase for phase in phases if phase.__name__ in scenario.phase_names]
    if scenario.is_purging:
        phases.insert(0, purge_faults.purge_after_backfills)
    return [faults.run_without_fault, *phases, *last_phases]


def list_upgrade_phases(phase_set: PhaseSet, upgrade: Upgrade, faults: Faults) -> list[Phase]:
    if phase_set == "rolling":
        return [
            upgrade.upgrade_nodes_in_turn,
            upgrade.downgrade_nodes_in_turn,
            upgrade.upgrade_with_kills,
            upgrade.downgrade_with_kills,
            upgrade.upgrade_nodes_in_turn,
            upgrade.finalize_upgrade,
            upgrade.start_previous_release,
            faults.freeze_nodes,
        ]
    disk_faults: list[Phase] = [faults.restore_old_disks, faults.erase_all_copies_but_one]
    all_faults = [faults.freeze_nodes, *disk_faults, faults.lose_packets, faults.kill_all_nodes]
    if phase_set == "upgrade":
        return [upgrade.upgrade_all_nodes, *all_faults, upgrade.finalize_upgrade]
    return [
        upgrade.upgrade_one_region,
        *disk_faults,
        upgrade.upgrade_with_second_voter_down,
        *all_faults,
        upgrade.finalize_with_dead_node,
        upgrade.start_previous_release,
    ]


async def are_digests_equal(cluster: Cluster) -> bool:
    digests = {
        (node.shard, await cluster.call_node(node.node_id, "DIGEST")) for node in cluster.nodes
    }
    shards = {node.shard for node in cluster.nodes}
    return len(digests) == len(shards) and all(isinstance(d, bytes | str) for _, d in digests)


async def read_final_state(cluster: Cluster, history: History) -> list[Read]:
    """Reads all replicas until two passes in a row show the same purge bounds at each node."""
    previous_bounds: set[tuple[str, int | None]] = set()
    for _ in range(MAX_FINAL_PASS_COUNT):
        reads = await read_all_replicas(cluster, history)
        bounds = {(read.request.node_id, read.version) for read in filter(is_purge_bound, reads)}
        if bounds == previous_bounds:
            return reads
        previous_bounds = bounds
        await asyncio.sleep(TOMBSTONE_RETENTION_S)
    raise ClusterError(f"a purge bound still rises after {MAX_FINAL_PASS_COUNT} final passes")


async def read_all_replicas(cluster: Cluster, history: History) -> list[Read]:
    """Reads each written key from each replica's own copy, and adds the reads to `history`."""
    recorder = Recorder("final", cluster.nodes)
    all_keys = sorted({write.key for write in history.writes})
    for node in cluster.nodes:
        keys = [key for key in all_keys if recorder.get_shard(key) == node.shard]
        for start in range(0, len(keys), 500):
            command = Command(
                "CMGET", keys[start : start + 500], confidence=0, deadline_ms=10_000, is_local=True
            )
            result = await recorder.submit_command(Route(node.region, node), command)
            if result.outcome != OK:
                raise ClusterError(f"final read failed: {recorder.history.requests[-1]}")
    await recorder.finish_requests(timeout_s=1)
    history.add_history(recorder.history)
    return recorder.history.reads

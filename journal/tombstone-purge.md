# Purging tombstones

**Problem.** Tombstones stayed forever. After 5 million deletes, scanning the 10,000 remaining keys took 176 s instead of 0.6, and the disk did not shrink.

| Option | Verdict |
| --- | --- |
| Drop a tombstone at a fixed age, in a compaction filter | A node or disk that is away for longer brings the row back. |
| Purge up to the lowest `visibleThrough` of the voters | That bounds commit time, not versions: an old pending entry can still be saved afterwards. |
| Two rounds over all N voters, then reject, report and purge | The starting design. It has the first two holes below. |
| Agree on the bound at once, and purge a retention later | Tombstones live up to two retentions, and a restart during the wait starts it again. |
| **Three rounds, and then the bound is saved like a write** | Chosen. |

## The protocol

Voter 0 proposes T, its clock less the retention, once it has a tombstone that old. A fixed proposer costs nothing, since every round needs all N.
Messages count only under one list of incarnations.

| Step | Each voter confirms | Then |
| --- | --- | --- |
| Seal | Nothing up to T is pending, and it will introduce nothing up to T | Every such entry is saved by the proposer's clock C |
| Hold | Its durable `visibleThrough` has reached C | A voter's disk below C is provably old |
| Prepare | Its disk records T and C | Every intact voter can recognize an old disk |
| The bound | (W voters) Its disk holds T | Reads report T, and each member removes tombstones at its own pace |

The state travels in packet headers, so no watermark or reply counts before it. Members ignore entries up to the bound, and drop pending ones.
A disk that is behind is moved to `outdated/`, rebuilt from a snapshot, and deleted after that. Only a voter can cause this: after all voters were
restored from disk snapshots, a current read replica would otherwise make them discard every copy.

## Holes found on paper

1. **Two rounds are not enough.** The proposer decides, and is cut off. An old disk returns with an entry that was never saved, and the others
   complete it, which the proposer then ignores. With the prepare step, the old disk is discarded at its first packet from an intact voter.
2. **The bound is a version that clients see.** A session that saw it at one node must see it at every other, also after a wipe. So it is pending until W disks
   hold it, and reads of keys without a value wait meanwhile. A tombstone that is not yet removed must report the bound too.
3. **The bound must be read before the row, and checked after it.** Otherwise a reader that is suspended in between reports a bound above a row that it missed.
4. **Snapshots cross a purge in both directions.** An old one brings deleted rows. A new one lacks the tombstones that an old receiver needs, and its clock then hides
   that the receiver is behind (`PurgeState.acceptsRowsOf`).
5. **Log recovery** installed entries from before the checkpoint while an older one was pending. A late write can follow its key's tombstone in the log.
6. **The state file reaches the disk before its batch.** After a crash in between, the disk claimed to be past a purge whose tombstones it lacked.
   The file now names the `visibleThrough` that it relies on.
7. **At W >= 3, one old disk can pass its entries to another** that is not old enough to be discarded. A voter with an unproven disk and pending entries
   therefore opens no stream until it hears W-1 peers. One of those W disks is intact.
8. **A resumed import** skips rows whose version is above its checkpoint's, and would have skipped every missing row. The bound's coordinator index is 7, which no
   write has, so the importer and the history check can tell it apart. A resumed import can no longer see a live delete that was purged meanwhile.
9. **A lost row reads as nil with a high version,** which passes the checks for staleness and durability. `PurgedKeyCheck` requires a delete below that bound.

## Read replicas

No round waits for an absent read replica. Judged by C, one that restarts during a round would be rebuilt. So each voter remembers when it last installed
an entry up to T (`InstallHistory`), and the earliest answer is the clock that a read replica needs. That is about one retention ago, unless every voter has
restarted or caught up since. A round does wait for a reachable read replica that is catching up, or a long rebuild would never end.

## Backfills

The plan in [backfill.md](backfill.md) was to compare stamps. But a repeated backfill with a stamp above T would revive a purged key. Comparing versions is
simpler and right: every backfill is below T, so the seal covers them all, and none is accepted afterwards. A coordinator delays purging for one retention after its last backfill.
The bound stays 0 until a tombstone is due, so a cluster without deletes can be backfilled at any time.

## Removing the rows

| Option | Verdict |
| --- | --- |
| A compaction filter | RocksDB's Java binding cannot run one written in Java, and merge operands below it would return. |
| Scan the slots that have tombstones | Under uniform deletes that is the catalog, every five minutes. |
| Find the deletes in the log | Snapshots bypass it, and its size is limited. |
| **An index by version, in the same write batch or sorted file** | Chosen. Only deletes pay for it. Imports and directories of earlier releases are scanned once. |

A RocksDB delete erases a newer merge, so each batch of 256 lookups and deletes excludes the row writers. Deletes are too small to trigger compaction, so a full one follows
once an eighth of the rows were purged. The cache evicts the tombstones and halves its index.

Dropping every near cache at each purge was the first version. A grant now carries the bound, and a change ends only the renewal of cached nils.

The state made each full segment 34 bytes shorter. It is now left out of those packets, which hold no watermark.

## The log

An hour of 5,000 writes/s is 4 to 8 GB, against a limit of 1 GiB. A second setting would have changed the meaning of an explicit `log_retention_mb`, so its default rose to 16 GiB.
Beyond 1 GiB, a segment stays only within the retention, and while the free space exceeds the log and the rows together. A start verifies the newest 1 GiB; damage that a reader
finds in the rest makes the next start verify everything.

With a 4.4 GB log, a cursor from before it still returned its first change after a restart of all nodes.

## Measurements

`benchmarks/purge.sh`: 4.5 of 5 million rows deleted, node `a0`. The scan time includes one `redis-cli` process per page.

| Run | State | `rows/`, MB | Data directory, MB | Cache, MB | Scan, s |
| --- | --- | --- | --- | --- | --- |
| 12 idle vCPUs, retention 10 s | Fresh cluster | 107 | 338 | 134 | 1.30 |
| | After the deletes | 1,563 | 4,134 | 517 | 6.79 |
| | At the purge's end, 129 s past the retention | 122 | 179 | 142 | 1.27 |
| 20 overloaded vCPUs, retention 30 s | Fresh cluster | 104 | 334 | 134 | 1.89 |
| | After the deletes | 1,563 | 3,745 | 534 | 18.41 |
| | 600 s past the retention; the purge took 241 | 122 | 241 | 142 | 1.97 |

An earlier overloaded run took 319 s. The thread is limited to a third of a core, so 129 s is about 10 µs per tombstone. The cache figure is `cache_used_bytes`:
the records' memory is reused, but not returned to the kernel.

CPU time, d7fe63f after one purge against its parent, in alternating runs. No difference exceeds the noise, which is large.

| Median and range | Before | After |
| --- | --- | --- |
| `benchmarks/cpu-time.sh --clients JAVA`, standard mix, cores, 3 runs | 1.56 (1.13 to 1.78) | 1.24 (1.16 to 1.52) |
| The same, write-heavy | 2.43 (1.76 to 2.92) | 2.05 (1.92 to 2.29) |
| Pipelined `GET`, µs on its node, 5 runs | 1.19 (0.82 to 1.34) | 0.96 (0.83 to 1.09) |
| Pipelined `SET`, µs on three nodes, 5 runs | 24.7 (22.1 to 30.6) | 24.5 (21.4 to 33.8) |

## What the simulation finds

Two seeds in five have a retention of 1 ms to 1 s. Of 26 planted bugs, seeds below 200 catch 11. The other 15 have scripts
(`PurgeFaultTest`, `PurgeTest`, `CatchUpBoundTest`). Five of those were tried on 200 seeds first, and survived.

- A quorum read that waits for a purged tombstone was dropped as a planted bug, since the streams answer the read anyway.
- Accepting a snapshot from after an unknown purge survived its script, because the fetch's end checks the bound again. A storage test now pins the first check.
- The first recovery test passed with its bug: one removal triggers no compaction, so the copied directory still had the tombstone.
- 24 of the first 40,000 seeds refused backfills under a retention of an hour. The first guess, a clock step, was wrong. The simulation also backfills deletes, whose low version looked overdue.

## Limits

- No purge runs while a voter is down or a slot moves.
- The retention is measured on the shard's clock, so a forward step of that clock shortens it once.
- The W-1 peers of hole 7 must be heard within 500 ms of each other, not at one instant. Disks would have to be lost and rebuilt faster than that to get past it.

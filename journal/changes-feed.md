# The changes feed

**Problem.** The only way to feed a search index was to compare full exports.

| Option | Verdict |
| --- | --- |
| Scan for versions above the cursor | Costs the catalog's size. It also misses rows: an entry can be saved long after its stamp, and a backfill has a low version. |
| An index by time in RocksDB | Doubles the writes of every cluster, also without a reader. |
| A log offset as the cursor | Means nothing on another replica. |
| **Replay the log from a `visibleThrough` clock, as catch-up does** | Chosen. Writes cost nothing more. |

Catch-up already rests on this invariant: on every replica, an entry that was not saved by clock S is in a batch after S, unless S is below that log's
floor. Retention and snapshot imports raise the floor. A replica below its floor refuses, and the cursor has expired once all have refused.

`visibleThrough` alone is no cursor. It stands still while a replica catches up or an entry stays pending, so pages would not advance, and it lags by a link
delay, so every poll would repeat rows. The cursor therefore also has a position in one incarnation's log, which any other ignores. Its file offset is only a
hint, checked against the record there: a wrong one must not pass for a damaged log.

**Logged values were the first plan, and are wrong for a simple reader.** A log is not in order of version, a replica that was wiped logs old
versions again, and a backfill that lost is logged too. A reader that began with an export has no versions to compare. The log therefore only names
the keys, and the page has their current rows, read without filling the cache. Skipping superseded entries instead would starve a hot key.

That was not enough. In the first run of `ChangesEndToEndTest`, the reader that changes region at each pass kept an old value. One replica had returned a key's new
row and moved the cursor past it; the next, current for acknowledged writes but behind that cursor, returned the old row. A replica now covers the cursor's clock as it would a session's.

An acknowledged write can be visible before this replica has logged it as saved, for up to 200 ms when idle. Each page therefore waits until the shard is current,
and then for one flush. A pass ends at the batch at which it began, so it ends under any write rate.

10,000 changes took 0.9 to 1.1 s with 10,000 keys in the cluster and with 2 million. The lookups have a price: 2 million deletes, in caches of 128 MiB, came at 120,000
changes/s, against 560,000 rows/s for a full export (one run each). One reader follows one shard at a time, so it may not keep up with a bulk load. Not optimized.

## What purging and slot moves must do

- **Purging.** `peekRow` reports the purge bound for a removed tombstone, a cursor below the bound expires, and [the log is kept for the retention](tombstone-purge.md#the-log).
- **Moves.** See [resharding.md](resharding.md#the-changes-feed).

## The cost of an export

A page costs one log flush, a read of the log since the cursor, and one row lookup per changed key. It holds at most 10,000 keys or about 4 MiB.

| `export`, including the JVM's start | Keys in the cluster | Seconds |
| --- | --- | --- |
| `--since`, 10,000 changes, three runs | 10,000 | 0.9 to 1.1 |
| The same | 2 million | 0.9 to 1.0 |
| `--since`, 2 million deletes | 2 million | 16 |
| Full | 2 million | 3.5 |

One shard with read replicas on 12 vCPUs of AMD EPYC, with data in tmpfs, 100-byte values and caches of 128 MiB.

## A backfill that lost

The feed first left out a logged backfill whose key had a live version. The independent check found that this omits an acknowledged backfill from its pass when the live write lies past that pass (2 of 94 passes).
The feed now returns the key's current row in both cases, so a lost backfill repeats the live row once.

# A check of bulk loads, catch-up and upgrades

A model that wrote none of these changes tested `5deffec6` on real processes and four cores, with a checker of its own, which is not in the repository. It found no lost write and no wrong answer.

The load had pipelines of `SET`, `CSET`, `BULK` writes, `GETSET` and `GET` on keys with one writer each, `INCR` on shared counters, bulk batches and bulk deletes, and `MGET` at every node.
The checker looked for stale or corrupt values, refused writes that appear, repeated or lost increments, and deleted keys that return. Each run ended by reading the busy keys and a sample of the others at every node, and by comparing `DIGEST`.
With its reads changed to `CONFIDENCE 0` during a cut, it reported 20 violations. Its other checks were not tested with planted bugs. The rates were low: a few hundred to a few thousand requests a second.

| Runs | Faults | Checked reads |
|---|---|---|
| One upgrade from 0.2.0 | A reshard to two shards and back on mixed releases, downgrades, an empty disk, a refused and a successful `finalize-upgrade` | 40,000 |
| One upgrade with `log_retention_mb=2` | Snapshots on mixed releases, downgrades, a cut during `finalize-upgrade`, and then a disk from before it | 76,000 |
| One region with read replicas | Pauses of 0.15 to 0.45 s during three reshards, stalls, and a kill of all nodes | 61,000 |
| Three runs with purges every few seconds, one with read replicas | Kills of one node and of all, empty disks, stalls, cuts in one or both directions, and 15% loss | 124,000 |
| Three imports of 500,000 rows, a fifth of them hashes, each compared with an export | Kills and empty disks beside read replicas; a reshard beside a stalling and a dead voter | Over 160,000 |
| A read replica on a tmpfs of 330 MiB misses three rewrites of 170 MB | It discarded its disk twice, and served the right rows | 56,000 |

A backup that this release took before the finalization was restored into 0.2.0 by the tools of both releases. Before the finalization, every tried command with a deadline, a hash or a sequence number got `ERR`.

## False alarms

- `DIGEST` differed between voters in two runs with purges. It includes the tombstones above the purge bound, which can rise between two calls. In the run that repeated the calls, the digests were then equal.
- In the first import, all 100,000 hashes seemed to differ, since the checker expected a string where `export` writes a JSON object. That run's hashes are thus unchecked.

## Untried leads

- `TcpCatchUpSource.fitsEmptyDisk` uses the donor's size with its replaced rows. While that exceeded the read replica's disk, the fetch failed several times a second instead of starting a rebuild.
  Each time, the donor's size fell within about 6 s, presumably by a compaction. Three attempts to make that state last failed; a large donor may stay in it for longer.
- With `stream_buffer_mb=4` and `log_retention_mb=8`, a restarted voter and a restarted read replica each logged "refers to discarded rows" during an import, and fetched a second snapshot. With the defaults, no node logged it.
- The Java client, the near cache and the changes feed beside these faults; a reading region on a slow link during an import; an import that 0.2.0 began and this release resumes.

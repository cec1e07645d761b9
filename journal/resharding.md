# Resharding: the slot map, the command and the clients

The handoff between two shards has its own entry. This one covers everything around it.

**Problem.** The shard count was fixed for life. Growing by backup and restore left 25,880 keys diverged within a minute. The slot map was hashed into every data
directory and packet, topology changes had no consensus, and the Java client ignored a changed map.

## Identity

| Option | Verdict |
| --- | --- |
| Drop the map from the hash, and rewrite each `identity` file at its first start | Needs a migration, and an old disk that returns after a move can no longer be verified. A map edited by hand would be accepted, and hide rows. |
| **Hash the map with which the cluster was created** | Chosen. The topology records each moved range's first shard. No file changes, and an edit by hand is still refused. |

A shard index can be removed and added again, so the step that added a shard is part of its hash too.

## Two commands at once

Topologies merge without consensus, which is enough for replacing nodes. It is not enough here: two commands could add shard 2 on different hosts and both move slots
to it, or one could remove a shard that the other is filling.

| Option | Verdict |
| --- | --- |
| A lock file | Only for a local cluster, where it is used to refuse the second command. Operators have copies of the directory. |
| The source shard decides each move | Does not order moves against the removal of their destination. |
| Agree on a whole plan | A plan with a mistyped host could never finish or be withdrawn. |
| **Agree on each step: add shards, move slots, remove shards** | Chosen. A move is proposed only once its new nodes serve. |

The agreement needs no server command. A merge keeps the highest ballot and the highest proposal and returns the result, which is Paxos with acceptors that only store.
The voters of shard 0 are the acceptors, and gossip refills one that was wiped. Steps are then totally ordered, so a merge takes the later step's shards whole.
The command plans again after each step, and so needs no state to resume.

A wrong guess: the first planner picked an isolated slot's shard one slot at a time. Planning again in the middle then swapped two slots' shards, which a seeded test found.
Taking any shard with one slot as isolated was dropped on paper: growing from 333 shards, the new shard has exactly one after the first step.

## Forward, do not redirect

The Java client of 72d2396 sends `LOCAL` and never reloads its map. Stock clients would understand `MOVED`, but nothing tells them from a standalone client, for which it is a failed read.
So a former owner forwards, also with `LOCAL`. That also spares the new client from moving requests between its threads. It needed four rules:

- **Loops.** A source can know of a handoff before a member of the destination. A forwarded request carries `EPOCH`, and only a node that knows a later move forwards it again.
- **Write order.** A client relies on one connection's order, and a forwarder would switch links at a 5 ms silence. Such writes go only to the region's voter.
  When the client changes its map, a slot's new writes wait for those that the former owner still has.
- **Leases.** A forwarded row would be cached under the source's lease, which no longer covers its key. On a connection with leases the node refuses instead, and the client
  repeats the read without `LOCAL` and does not cache it.
- **Tokens.** At a change of map, and whenever a request of the old map ends, a session merges its shards' tokens as if it had imported them. That also covers the per-key versions.

An old client that connected while a shard existed fails once that shard is gone. Answering its `TOPOLOGY` with the first map forever would keep it working, but would forward
a growing share of every old client's requests. The command instead recognizes such a client by its probe, and leaves the empty shard running.

## The changes feed

A position is valid only in one shard's logs, so each range of a cursor now has the epoch of its slots. The new owner serves an older range:

| Option | Verdict |
| --- | --- |
| Scan the moved rows for versions above the cursor | A hole: an entry can be saved long after its stamp. |
| Copy the source's log with the rows | Up to `log_retention_mb` per move, also without a reader. |
| **Get the keys from the former owner's log, up to the handoff clock, and read their rows locally** | Chosen. The cost follows the changes. |
| **Return every row and tombstone of the range** | Chosen for when that log is gone. It expires if a tombstone that the reader lacks may have been purged. |

## Faults found

- A node that restarted after a shrink had no router for a slot's previous owner, and closed every connection that wrote such a key. The promise check found it. The simulation has no server routing,
  and the end-to-end test restarted nodes only before the removal; it now does so afterwards too.
- A write's `BEFORE` passed at half its deadline while it waited for the handoff, and it could not be repeated past a later write of its key. While a shard reports a move, the client now allows the whole
  deadline. The price: if a node freezes during a move, later writes of the same key wait that long too.
- Planning again gave the remainder slot to another shard, which cost an extra handoff of one slot.

## Read latency during a move: not solved

All runs are `scenarios/reshard.yaml`, one each, and kept every promise.

| Build | Rows, reads/s, vCPUs | Worst 10 s read p99 | Failures |
| --- | --- | --- | --- |
| Clients learn of the move from their next probe | 1 million, 60,000, 12 | Failed | 0.56%: one I/O thread could not forward the sale for a second |
| The same | 4 million, 200,000, 32 | 155 ms | None; slowest write 494 ms |
| The destination announces the map while both shards answer; writes resume 32 at a time (f45ac001) | The same | 134 ms | None; 514 ms |
| And evictions alternate among the cache's partitions | 1 million, 40,000, 12 | 196 ms | None |
| That, and a move in each node's warm-up (dropped: the warm-up took 26 s instead of 12) | The same | 88 ms | None |
| Instead, 2 download threads and 1 cache warmer (31e93d49), under JFR | The same | 200 ms | 72 writes |
| That, and `INFO` polled twice a second | 20 million, 200,000, 32 | Failed; 220 to 295 ms for the standard mix | 0.15% |

The 12 vCPUs were saturated during every move, so those rows say little. The last run waited 669 s for its host's CPUs, against 2 and 19 s for the two of 4 million rows. Its moves of 3.3 million rows
took 8.4, 11.2, 14.7 and 18.2 s; a catch-up reaches 710,000 rows/s. Alternating evictions, fewer threads and slower polling show no measured gain, so the first two were removed; d4812e61 last held them.

In all three runs on 32 vCPUs the first copy, into an idle shard, cost reads almost nothing. They stall at each handoff, and while a destination that already serves imports rows. JFR showed no monitor wait
over 12 ms during the moves once evictions alternate, but 25 to 50 deoptimizations on a node's replica and I/O threads in 7 s. Many stalls last about 70 ms, the round trip of a failover to `c`, so a short pause may be amplified.
Not tried: lower priority for the copy's threads, waiting for the whole cache before the handoff (it waits 5 s), and pacing the source's eviction and compaction.

Two Java clients of 72d2396, connected at 2 and at 3 shards, made 7,188 pairs of a write and a read through growth and shrinking without an error. On starved cores and without warm-up, some of their writes missed the deadline of 1 s.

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

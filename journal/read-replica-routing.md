# Read replicas: membership, plain reads and stock clients

## Problem

A region had one copy of each key, and a stock cluster client knows only its own region. It lost a node's slots for the whole of a restart.
A second copy alone does not help: the client must be told to move, and two copies can show it an older version after a newer one.

## Membership

Node replacement already merged topologies without consensus: per shard and region, the later entry wins. A read replica is one more position,
`(shard, region, copy_index)`, in that merge, and a removal is an entry with `removed_version`. So removals take bounded space, and the member id is
`copy_index * N + region index`. Ids from a counter were rejected: two concurrent additions would draw the same one, with no rule for which survives.

- The hashes in data directories and packets leave read replicas out. A read replica's directory hash adds its role, so editing the topology cannot turn it into a voter that seems to hold its votes.
- A replacement changes all keys of a shard, to prevent a second quorum. Doing that for a read replica would cut off a voter that missed the change, for nothing. Its identity enters only the keys of its own links.
- A replacement restarts a peer's recovery. A change of read replicas does not.
- A node now asks its peers for the topology when it starts. It hears all voters that it knows, so nothing else would prompt it for a minute.

## Moving clients

`MOVED` is the only signal that all three clients act on, and pooled connections of a cluster client look exactly like a standalone client's.

| Option | Result |
| --- | --- |
| `MOVED` for every command from SIGTERM on | Not built: it turns the drain delay, which exists for load balancers, into errors. |
| 10 per connection, for 1 s after the drain delay | The first end-to-end run failed one Lettuce read with a connection reset: it was still using the node. |
| The same, then one per 500 ms until clients stay away, at most 6 s | Kept. |

Lettuce 7.7 reloads its slot map at most every 5 s, and its reconnection attempts to the previous stopped node count too. That explains the failure, but was not
confirmed from a trace. redis-py 4.3 reloads after ten redirects, and forgets every node that `CLUSTER SLOTS` omits, so a draining node stays listed as a replica.

Slot discovery probes the forwarding links on demand. A background probe of every shard would cost an idle cluster of 1,000 nodes 333 connections per node.

With warm-up on, a restart takes about 9 s, and Lettuce stalled for up to 9 s when a read replica stopped directly after its voter's return. Its log shows why: it followed
the redirect onto a connection whose next attempt was due 17 s after the voter's stop. Restarting all voters first left no read over 143 ms. With two shards and
1% loss, none of 261,000 reads failed or went backwards. On two cores of a machine with a load average of 90 to 140, the test's reads missed their 1 s deadline.

## Plain reads

One key was written about 1,000 times a second from `a` and `b`, at 1% loss. Fresh connections read it at both copies in `c`, while the voter was frozen twelve times for 0.1 to 0.8 s.

| Rule | Backward reads | By quorum |
| --- | --- | --- |
| Each copy answers (`READONLY`) | 313 of 7,395 | 0% |
| The voter answers, or a quorum while it is absent | 0 of 23,363, in three runs | 9% |
| Also, the voter answers by quorum for 1 s after an absence (`HandbackFence`) | 0 of 26,488, in three runs | 54% |

The fence showed no gain here, nor in a 20 s drain at 1% loss or at 5% in bursts. It stays for a case on paper: a quorum read at the read replica returns a saved version
that is still held, while the voter has missed it on both streams and is within its horizon. A sound lease is impossible, since the voter cannot tell a dead read replica from a separated one, and
would answer by quorum for as long as one is dead. The takeover waits for 200 ms of silence, not the router's 5 ms, so that the voter can detect every pause that causes one.

## The fence is needed

The runs above had one shard, so a read replica forwarded plain reads to another region, and the voter had the version before the reply crossed the link. With two shards, the other shard's node
forwards to the read replica, which returns its newest row. The voter `c0` drained for 12 s while connections read one key at it and through `c1`, on a busy machine. Runs alternated:

| Loss, connections | Backward reads without the fence | With it |
| --- | --- | --- |
| 1%, 8 | 0, 1 and 0 of 45,576 | 0 of 3,600 |
| 5%, 24 | 0, 32 and 0 of 71,496 | 0 of 10,342 |

Each connection waits for its reply, so quorum reads are fewer, and the zeros prove little. But the case on paper happens in a planned stop, where clients must not go backwards. The fence stays.

## Lettuce's reconnection delay

| Option | Verdict |
| --- | --- |
| Omit a dead node from `CLUSTER NODES`, so that Lettuce closes the connection | Not tried: by default, Lettuce fails a command that is redirected to a node which it does not know. |
| Open the client port before the warm-up | [That lost writes](warm-up.md), and covers only short outages. |
| The next node drains for longer | It does not know how long the other was down, and 30 s would exceed a usual grace period. |
| **The restarted node is ready later** | A node that redirected a client notes when its port closed. After its start, `PING` and `/ready` wait as long again, at most 30 s. It serves meanwhile. |

With each read replica directly after its voter, Lettuce's longest read fell from 8,956 to 394 ms, in one run on a busy machine.

## The default cache

The cache had a fixed limit of 8 GiB, and left a fifth of the remainder to the page cache. Twelve shards of the catalog need 8.5 GiB each. The margin is now 1 GiB, within 10 to 20%:
machines up to 8 GiB keep their cache, and 16 GiB gives 9.9. A full cache of that size was not run.

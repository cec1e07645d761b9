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

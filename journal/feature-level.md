# Rolling upgrades behind one feature level

## Problem

The upgrade to e6180f52 needed every node stopped together. On an almost empty cluster, all requests failed for 32 s, and no node could go back.
Atomic updates, hashes and expiry each change the peer protocol and the row format again.

## Design

One number per node, which never decreases. A feature's author needs one property: data of level 2 never reaches a release that has only level 1, from a peer or from a disk.

- Every packet and TCP frame carries the sender's level. It is written when the packet is sent, since the level can rise after the header was encoded.
- A receiver below that level stores it first, and drops the data until then. If its release lacks the level, the process exits.
- So receiving level-2 data implies, durably, the finalization. Features gate only the creation of data, never decoding or relaying.

A node of the old release that appears later, on an old or empty disk, drops all packets of finalized peers. To them it is behind a one-way partition, which the protocol already tolerates.

## Options

These were compared by reasoning; only the last was built.

| option | why not |
| --- | --- |
| A field of the topology | The topology spreads over another channel than rows, within seconds to minutes, and not at all without a cluster secret. A wiped node would get level-2 rows before it knew the level. |
| A control row that a quorum writes | Rows also arrive by snapshots, moves and staged batches, which are not ordered after that row. |
| One step: each node stores the level and uses it at once | Peers drop its packets for the duration of their own `fsync`, which stalls watermarks and so reads. |
| Two steps with two durable numbers, "required" and "in use" | A node that hears a level-2 peer must again wait for its disk, or may restart at level 1 with level-2 rows and send them unlabelled. |
| **Two steps with one durable number** | All members store the level, and then all use it. A restart uses the stored level. The cost: the upgrade is final from the first store on, not from the last. |

The command refuses while any member is down. Finalizing without it would be safe, but would turn a node that can still come back into one that needs an upgrade first.

## Details that the first draft had wrong

- The level was checked after the whole header was decoded. A later release that changes the header would have made 0.2.0 log "malformed packet" instead of exiting with the reason. Only the first byte and the fingerprint are read before the check now.
- A level that a node heard once, in a topology exchange, was stored but not used until it was heard again. The node now remembers the highest level heard, and uses the lower of that and the stored one.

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
- The warm-up's temporary nodes logged "earlier releases now refuse this data directory" at every start, which read as if the upgrade were final. The message now names the directory.

## Checks

Each ran once, with all six nodes and the load on 4 cores of a busy machine.

| check | result |
| --- | --- |
| `bench scenarios/rolling-upgrade.yaml --keys 20000 --reads-per-s 5000 --writes-per-s 200 --warm-up-s 8 --set warm_up=false --set cache_size_mb=64 --seed 1`, from 0.2.0 | 18 restarts and the finalization. All promises held over 1.3 million reads, and no read failed during a restart. **It missed three limits:** the worst window's p99 was 121 ms during restarts and 12.2 ms between them, against 10 ms, and 3.2% of the warm-up's requests failed. |
| Four phases of the promise check's `upgrade-mixed`, between two builds that differed only in their level | 2.4 million reads. Every promise held, and availability was at least 99.91%. Coverage failed, since the phase that pauses nodes was left out. |
| The promise check's `upgrade-rolling`, with `warm_up=false` | **No result.** The cluster was overloaded before the first restart, and the third node was not ready within 60 s. The run did show that the check rejected a stopping node's documented `MOVED`. |

The nodes started without their warm-up, and builds ran on the same cores. That is the likely cause of the latency, but no run with enough cores has confirmed it.
The phases that kill each node during its step have not run.

`PreviousReleaseEndToEndTest` first failed because `finalize-upgrade` succeeded: the launcher ignored the selected jars, so all nodes ran one release. Its expected refusal is what proves that the cluster is mixed.

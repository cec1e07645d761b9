# Key reservations

## The problem

A write with `MAXVERSION` is stamped, and then checks its key by a quorum read. A write with a lower stamp that had reached no voter of that quorum could be acknowledged afterwards,
although the conditional write had replaced it ([bug 12](bug-12-import-resends-committed-row.md)). The check waited one second for such writes, which only covers the default deadline.

## The rules

1. Each of the N-W+1 voters of the check *reserves* the key for the write's stamp, and then reports its highest visible or pending version (`KeyReservations`).
2. An entry of that key with a lower stamp that arrives later *conflicts*. The voter votes for it as usual, but first tells its coordinator, which does not count that vote toward the acknowledgement.
3. A coordinator refuses its own conflicting write before logging it, with `UNAVAILABLE`. A logged write gets `UNKNOWN` once fewer than W voters remain.
4. A voter that starts to vote reserves all keys for its clock. A checked stamp had been [reserved at W voters](write-order.md), so that clock is higher, even after the loss of a disk. A voter also does so for the oldest of over 65,536 keys.

Any W voters include one of the check's. If it got the lower write first, the check saw that write; otherwise its vote does not count.

The check still waits a second, but only so that ordinary writes never conflict. The cost of rule 4 is that a write which is in flight across a voter's restart, and needs that voter, gets `UNKNOWN` even with a long deadline.

## Options

All but the last were rejected by reasoning, and not built.

| Option | Verdict |
| --- | --- |
| Paxos: withhold the vote, and discard the lower entry once the conditional write commits | A withheld entry blocks the reads of its key and slot moves, so each reservation must end, also after its coordinator's death. That takes a rewrite of the row with a higher version. But `import` takes a higher version for a live write, and would skip a row that was never written. It also needs a flag in each row and a log record. |
| Mark the vote as one that never matures | Reads without a token wait for matured votes. |
| Log the reservations | It would spare the `UNKNOWN` of rule 4, for a flush per check, a log record and a transfer to wiped voters. |
| **Vote, but never acknowledge** | Nothing waits, and nothing has to end. |

## Not enough for atomic updates

A conflicting write still commits, and a read can return it until the conditional write replaces it. That is no compare-and-set: the condition was false for a moment.
Atomic updates can use the table, the request and the conflict flag of an entry. They must add the first option above, with its row flag and its log record, and must decide how `import` tells a rewrite from a write.

## What went wrong on the way

- The first version added the stamp to the quorum request. But a healthy shard sends no such request: a watermark that echoes a later packet answers a quorum read. Eight of the first 32 seeds with conditional writes showed that. A check now always asks the peers.
- Then no check ended at W = N, where there is no peer to ask. Only `ConditionalWriteTest` showed that, since the seeds' availability check ignores long deadlines.
- The same workload found [bug 520](bug-520-staging-expires-later-batches.md).

## Tests

`ConditionalWriteTest` has a slow disk, each voter of the check alone, a restart, an empty disk, a lost stream and concurrent conditional writes.
One seed in four races conditional writes against writes with a deadline of 10 s (`ConditionalWorkload`), and `WriteOrderCheck` judges them.

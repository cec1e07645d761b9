# Bug 1540: updates that return a large value end voters

Three model testers found it: of limits, of updates, and in a review.

## Symptom
A burst of `GETEX` of a 1 MB value ended one or two voters with `OutOfMemoryError`, also with 4 GiB of heap. Far below that, most requests got `UNKNOWN`. One pipeline of 2,000 lost its connection.

## Cause
Every limit counted the request, about 1.3 kB. The sequencer encoded a copy of the value for each attempt, and the copies overflowed its streams. The peers then repeated the attempts at the next sequencer.
A pipeline's updates share one copy, but the I/O thread encoded all their replies at once.

## Fix
- `ResultWindow` counts the rows and replies that admitted attempts will produce. Amounts from 16 KiB on may fill 200 ms of the streams, and at most 16 MiB. Smaller ones have 8 MiB of their own, so neither kind excludes the other.
- An attempt is charged when its row is loaded, and again when it is evaluated, since the value may have grown. Both precede its effect, so the refusal is `BUSY`.
- The forwarding voter repeats such attempts, at most one per millisecond, until half of their time has passed (`DeferredRequests`). A voter of 0.3.0 takes the refusal for an ordinary `BUSY`, so no feature level is needed.
- A connection encodes a returned value only while its output has room. `UpdateValues` counts the waiting values, and no further update that returns one starts from 12 MiB for a connection or 48 MiB for the node.

From 96 MiB on, a value is dropped and its reply is `UNKNOWN`. By reasoning, that takes updates with long deadlines that were already forwarded to another node, and a client that does not read.

## Rejected, by reasoning
- **Charging at the forwarding voter alone.** It knows the row's size, but the value can grow while 50,000 attempts are in flight.
- **Waiting at the sequencer.** An attempt must be stamped within about 220 ms, and small updates would wait behind large ones.
- **One copy per batch and peer.** That would serve far more of a burst on one key, but needs new forms of outcomes and receipts, and does nothing for many keys.

## Figures
Three voters with 1 GiB heaps on four cores of a busy machine, with round trips of 12, 70 and 62 ms. One run each, and no node exited.

| Burst | Values | `BUSY` | `UNKNOWN` |
|---|---|---|---|
| 4,000 tagged `GETEX` of 512 KiB | 14 | 3,986 | 0 |
| 1,500 connections, 1 MiB | 6 | 1,494 | 0 |
| 2,000 tagged, 1 MB, deadline of 20 s, from the far region | 135 | 1,865 | 0 |

## What stays
A later run of the last row, with all nodes cold on two cores, had 38 values and 371 `UNKNOWN`. For 47, the first attempt's outcome was lost, and the others' repetitions found no room. No node exited.
The cause is a thread that stalls for over 50 ms: its voters repeat their attempts, and the repetitions find no room. Since [bug 1546](bug-1546-update-overload-gives-unknown.md), a late refusal of the first attempt turns that `UNKNOWN` back into `BUSY`, and a key with a large row gets no further result while the streams are full.

With one core for each voter, 1,000 `GETEX`/s of 1 MB gave 52 values a second, the highest rate of that run, and no `UNKNOWN`. With `EX`, which replicates the row, the shard applied about 10 a second, and its threads stalled for up to 190 ms. At six times that rate, 3 and 15% got `UNKNOWN` in two runs, before late refusals counted.
A late answer that changed nothing must still be discarded, since the repetition could apply.

## Cost
A burst that both builds serve takes longer. Two alternating runs each, in ms until the last reply:

| Tagged `GETEX` | 0.3.0 | Now |
|---|---|---|
| 2,000 of 1 kB | 307, 288 | 283, 343 |
| 30 of 100 kB | 277, 290 | 259, 255 |
| 100 of 100 kB | 273, 327 | 448, 510 |
| 10 of 1 MB | 351, 410 | 467, 473 |

## Tests
`LargeUpdateTest` and `LargeUpdateReplyTest`. The former has what stays as an expected failure: with a sequencer that stalls for 150 of every 200 ms, 44 of 400 updates got `UNKNOWN`. The simulation still has no heap limit and no cost for evaluation.

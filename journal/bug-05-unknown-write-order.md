# A write that got `UNKNOWN` replaced its session's next write

**Fixed** by [write order without clocks](write-order.md). The regression tests are `ClockQuorumTest.unconfirmedWriteNeverReplacesALaterOne`, and every seed: the simulation no longer delays the `UNKNOWN` of a crash by 4 ms.
The rest of this file describes the earlier design, whose proofs and expected failures are gone.

Known from the simulation ([abandoned writes](abandoned-writes.md), case 4), and shown on real processes by a model tester. With slow links out of c, a write
timed out at c0, and its session then wrote at a0 without `BEFORE` and `AFTER`. The first write won in 8 of 8 trials.

## Cause
A coordinator stamps above the latest time that its peers' clocks can have. On an asymmetric link that is ahead of the true time by half the difference, here about 135 ms.
Voters keep such a version from being *acknowledged* early, but nothing kept it from being *reported as `UNKNOWN`* early.

## Fix
| option | verdict |
| --- | --- |
| Treat the deadline as `BEFORE` | A crash ends the write sooner, and the local clock already contains the lead. Not built. |
| Reply `UNKNOWN` only once the stamp has passed | Breaks the deadline, and does nothing for a crash. Not built. |
| **Neither log nor send a write until every coordinator would stamp higher** (`CommitWait`) | A write that ends sooner never appears, and gets `UNAVAILABLE`. |

That time has come when all N clocks have passed the stamp, or when W voters have passed it even by the oldest status that a coordinator may still use.
Each status therefore carries the lowest shard offset of its sender's last 500 ms. A move or purge during the wait refuses the write.

On healthy links the wait is twice `clock_error_ms`. Waiting in full broke four existing latency limits in the simulation: write p50 was 22.7 ms against 20, and up to 92.7 against 90.
So a write that cannot time out meanwhile is replicated during the last 4 ms of its wait, and a node waits 4 ms before it stops a replica.

## What remains
- A killed process cannot wait. Its writes are ordered only before those sent at least 4 ms after its last flush or packet. That needs a client that notices the
  crash and reaches another node within that time, and clock estimates that differ by more than the time it took. A simulation with round trips of 1 ms, a skew of 2 ms and crashes 1 to 8 ms after the write did not show it.
  Nor did 74 scripted crashes with the next write at the same instant, at round trips of 70 ms, with skews of 2 ms or asymmetries up to 20 ms. So it has no expected failure.
- A client that gives up by itself, or loses its connection to a live node, cannot know that its write has been stamped at all. Only `BEFORE` helps there.

## Tests
`VersionOrderTest.timedOutWriteDoesNotReplaceALaterOne` and `writeOfACrashedNodeDoesNotReplaceALaterOne`. Every seed within the timing assumption now checks this order for all sessions.

## Cost
Reasoned: none on healthy, symmetric links. Otherwise a write waits for the uncertainty beyond 4 ms, which used to overlap with its votes. After a step of the shard's
clock it waits for the farthest round trip, or up to 550 ms while a voter is down. A status is 8 bytes longer, and the peer protocol's version is 6.

A model tester measured 9bc03b84 and b557a00b once each on a busy machine, with six writers per region on one key. On healthy links the latency was similar. With 450 ms one way into or out of c,
the median rose from 484 to 691 ms. With round trips that changed by 10 ms every 0.65 s, the slowest write rose from at most 87 ms to between 252 and 337 ms.

The tester's script now meets `UNAVAILABLE`. `reproductions/unknown_write_replaces_later_write.py` is its copy with deadlines on both sides of the wait.

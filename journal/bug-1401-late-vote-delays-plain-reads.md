# Bug 1401: a late vote beside a silent voter delays plain reads (open for stalls over 250 ms)

**Found by** two runs on [separate machines](scale-one-shard.md). While `a0` was restarted or rebuilt, plain reads at the healthy `b0` and `c0` had p99 143 to 297 ms. With `a0` merely dead, they had 4 to 8 ms.
They were slow in the half seconds in which writes took 300 to 600 ms instead of 180. The Java client's reads were not.

## Cause
A write takes effect at the later of its [due time](due-times.md) and the maturity of W votes. A reader that does not hear one voter must assume that it voted in time.
So once the due time has passed, a read of the key waits for the other voter's vote, and a shared connection waits behind it. A read with a token waits only for writes that may have been acknowledged.

Read p99 at `b0` on virtual time, one run of `SlowNodeRun` each, before the change:

| fault | other keys, ms | a hot key, ms |
| --- | --- | --- |
| `a0` dead | 0.2 | 0.3 |
| `a0` voting, with flushes of 250 ms | 0.2 | 1.4 |
| `a0` voting, its replica thread mostly paused | 0.2 | 0.2 |
| All alive, one flush of `b0` per second takes 200 ms | 0.7 | 3.3 |
| `a0` dead, and such flushes at the writes' coordinator `b0` | 0.2 | 0.2 |
| `a0` dead, and such flushes at `c0` | **137** | **171** |

So a slow returning voter does not cause it, nor does a sale: that had ended. Six processes on one disk gave 268 and 281 ms while `a0` restarted, and a trace showed slow flushes.
Why the flushes stalled on separate machines is not known. They did so after the catch-up too, so the machines' disks may share storage with that of `a0`.

## Options

| option | verdict |
| --- | --- |
| Pace the donor by its flush time | It would not help after the catch-up. Not built. |
| Let an entry declare that the silent voter's vote does not count | It removes the wait, but needs a second way to take effect when the other voter dies. Not built. |
| A longer fixed lead while a voter is silent | Every write in every outage would pay for it. |
| **Lead by the longest delay of that peer's votes in the last 5 to 10 s** | Chosen. It applies only while a voter is silent and the shard has plain reads, up to `max_hold_ms`. A later due time is always safe. |

With a stall of 200 ms in each second, read p99 after the first stall is 0.2 ms, and 0.3 for the hot key. **Writes pay for it:** their p50 rises from 152 to 343 ms, and their p99 from 332 to 346.
Without stalls nothing changes: 152 and 155 ms.

## What that left
The first stall in 5 to 10 s, and the part of a stall beyond about 300 ms, still delayed reads. With the first stall included, the run above has p99 53 ms, and 114 for the hot key.

On six processes that share one disk and six busy cores, plain reads in `b` and `c` had p99 91 and 97 ms during the faults, against 268 and 281 before. That is one run each, and their stalls differed.

## The deferred vote
The second option has since [replaced that lead](plain-reads-beside-stalls.md): the silent voter's vote counts only up to 250 ms after the due time, which is the second way to take effect. The first stall delays no read (`SlowNodeTest.firstFlushStallBesideADeadVoterDelaysNoPlainRead`), and only the writes that meet a stall wait for it.
The part of a stall beyond the deferral still delays reads: `SlowNodeTest.knownIssueLongFlushStallBesideADeadVoterDelaysPlainReads`.

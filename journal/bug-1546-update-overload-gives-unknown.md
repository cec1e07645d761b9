# Bug 1546: an overload of updates gives `UNKNOWN`, and no goodput

Two model testers found it, one of limits and one of updates. A remainder is open.

## Symptom
Beyond the shard's capacity, almost no `INCR` succeeded, and 60% of the replies were `UNKNOWN`. One pipeline of `HSET` sufficed for some. Overloaded plain writes got `UNKNOWN` too.

## Causes and fixes

| Cause | Fix |
|---|---|
| A voter sent up to 50,000 attempts at once. One in flight at its deadline can only get `UNKNOWN`. | `AttemptWindow` limits them to what completes in five round trips plus 100 ms. The excess waits at its voter, where it can still get `BUSY`. Rewrites and retries do not wait. |
| A window travelled as one batch, so each of its steps took one poll of 50 ms or more. | The attempts are paced. |
| Such a thread empties its socket between polls, so the shortest recent transit showed no queue. | The longest transit counts too: beyond 20 ms for updates, and 40 ms for writes. A queue above 15 ms also lowers the window's floor of 1,024 attempts, down to 128. |
| After 50 ms of silence, a voter dropped its link to the sequencer, repeated every attempt, and discarded the first outcomes. | The link stays while its streams do. A late answer that applied something counts, and so does a late refusal. A repetition that gets `BUSY` is repeated again. |
| The excess waited for half a second. Tracing it took the garbage collector 25 to 35% of a core, and stalled allocations. | Under a lasting overload, the I/O thread refuses by the number of requests in progress, which is current even while the replica thread lags. |
| Late confirmations made the voters forward their clients' requests to each other. Only writes that had passed their first round trip counted as load. | `WriteHealth` counts writes and updates as they arrive. |
| A pipeline's window grew until its updates had waited for half of their deadline. | It follows the predicted wait. |

## Figures
Three voters with 1 GiB heaps and one core each, which the JIT compiler and the collector share, at round trips of 12, 70 and 62 ms. The machine was busy, and the capacity varied between runs: 8,000 to 15,000 `INCR`/s, and 30,000 to 45,000 `SET`/s. Each row is one run of 8 to 20 s in open loop, with distinct keys, and on a build shortly before the final one.

| Offered | Goodput before | `UNKNOWN` before | Goodput now | `UNKNOWN` now |
|---|---|---|---|---|
| Tagged `INCR`, 30,000/s before and 36,000/s now | 8,800/s | 3% | 14,400/s | 0 |
| The next run | 6,700/s | 3% | 12,500/s | 0 |
| Tagged `SET`, 150,000/s | 36,000/s | 3%, and 20% `UNAVAILABLE` | 34,000/s | 0 |
| One pipeline of `HSET` | Not run | 679 of 150,000, in an earlier run | 9,200/s, no `BUSY` | 0 |
| Untagged `INCR` on 600 connections, 45,000/s | Not run | | 8,100/s | 0.03% |
| `GETEX` of 1 MB, 1,000/s | Not run | | 52/s, its highest rate | 0 |

## What failed
- **A lower target latency.** It helped, but the latency without a queue depends on the links, the disks and the hold, and no formula covered them.
- **Refusing only tagged updates early, by the length of the replica thread's queue.** 30% of the excess still waited for half a second.
- **Counting stalls beyond 20 ms for writes too.** At 45,000 `SET`/s, 7% got `BUSY`, against 0.1% without the signal. Without it, though, 0.7% of an overload got `UNKNOWN`.

## Cost
- A link that becomes 60 ms slower counts as a queue for 5 to 10 s. By reasoning, a voter then has only 256 attempts in flight instead of 1,024.
- A burst of over about 250 keys is paced, at 12,000 to 15,000 a second at these round trips.

## Cold nodes
One run of this bug's script refused 43% of 6,000 `INCR`/s on nodes that had just started, which looked like a regression. These runs alternated three builds, with the three voters, the link emulator and the load on four cores.
Each has the failed share of the first 8 s at that rate. In the next 8 s, no run failed any.

| Build | Failed | Most errors |
|---|---|---|
| 0.3.0 | 76%, 81% | `UNKNOWN` |
| a2d4aa33, before the pacing | 15%, 39% | `BUSY` |
| 12465286, with it | 25%, 35% | `BUSY` |

So admission control did not cause it, and two runs cannot tell the last two builds apart. The likely cause is the JIT compiler: the warm-up sends only about a thousand updates, all tagged and on 24 keys.

## What stays
A thread that stalls for 50 ms or more still causes repetitions, and under overload some of those outlast their deadline. With cold nodes on a busy machine, 7% of 30,000 `SET`/s got `UNKNOWN` in one second of eight.
In virtual time, three senders at round trips of 6 ms also overload the voter that is not the sequencer, which no window watches: 0.5% get `UNKNOWN`. Watching it would let one slow voter limit all updates.

## Tests
`UpdateOverloadTest`. Without these fixes, three of its cases fail. `knownIssueUpdatesOfAStarvedVoterGetUnknown` is an expected failure.

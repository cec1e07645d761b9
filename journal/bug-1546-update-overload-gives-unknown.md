# Bug 1546: an overload of updates gives `UNKNOWN`, and no goodput

Two model testers found it, one of limits and one of updates. It is partly open.

## Symptom
Beyond the shard's capacity, almost no `INCR` succeeded, and 60% of the replies were `UNKNOWN`. One pipeline of `HSET` sufficed for some.

## Cause
A voter sent up to 50,000 attempts at once. An attempt in flight at its deadline can only get `UNKNOWN`, and the sequencer's refusals waited in the same queues. Late confirmations then made the voters forward their clients' updates to each other.

## Fix
`AttemptWindow` limits each voter's attempts in flight. The excess waits at its voter, where it can still get `BUSY`.

- The window follows the measured latency toward a target of five round trips plus 100 ms, and at least 300 ms. It does not go below 128 attempts.
- A standing queue of over 3 ms in the voter's or the sequencer's thread shrinks it too, since reads wait in that queue, but not below 1,024.
- An attempt of a frequent key counts an eighth, since it shares a batch.
- A request that has had to wait is not sent with less than half of its time, or twice the average latency, left. It gets `BUSY` at half of its time. An earlier `BUSY` would make the node repeat an untagged command several times.
- Rewrites, and retries of an attempt that may have applied, do not wait for the window.
- A voter whose window is full does not forward writes because of late confirmations.

## What was tried
`UpdateOverloadTest` runs in virtual time, with replicas that take three packets per millisecond and so about 6,000 updates/s. At 30,000/s offered:

| | Updates/s from one voter | From three | `UNKNOWN` per second |
|---|---|---|---|
| Without the window | 0 to 2,200 | 0 to 960 | 3,000 to 9,900 |
| With it | 4,000 to 4,200 | 4,900 to 5,500 | 0 |

- Without the signal of the standing queue, one voter got 4,870 instead of 4,260 at 18,000/s offered. It stays for the sake of reads.
- With a floor of 512 for that signal, real nodes refused up to 10% of 6,000 updates/s in their first seconds.
- An initial window of 1,024 refused 15 to 37% of a burst of 5,000 keys, which 0.3.0 completes. One of 2,560 gave `UNKNOWN` at the onset of an overload from three voters. Now it is 2,560, but a queue cuts it to 1.5 times the attempts in flight at once.

## What stays
Real nodes were measured only on four cores of a busy machine, shared by three voters, the link emulator and the load. They served 15,000 to 20,000 updates/s. At 30,000 and 60,000 offered, in runs of 8 s with initial windows of 1,024 and of 2,560, before the last change above:

- Goodput was 2,600 to 9,700/s. In one profile, each I/O thread took 40% of a core for requests that were mostly refused, the JIT compiler 24%, and the replica thread only 20%.
- `UNKNOWN` was 0 to 7.5% of the replies, against 55% before, and highest in a process's first overload.
- Plain `SET`s at 60,000/s still got 1% `UNKNOWN`, in one run.

With the final code and cold nodes, 60,000/s offered gave 1,200 to 6,400/s and 5.7% `UNKNOWN`. A pipeline of 150,000 `HSET`s got 6,432 `BUSY` and 679 `UNKNOWN`.

So the target of 80% of the peak is missed there, and for one voter in virtual time. Cores of its own for each node were not available. The next thing to try is a refusal on the I/O thread, before a request is queued.

## Cost
In four bursts of 5,000 tagged `INCR`s after a start, the first had 671 `BUSY`, and the others none.

## Tests
`UpdateOverloadTest`. Its `knownIssueGoodputOfOneSenderFallsBelowFourFifths` is an expected failure. So is `knownIssueExcessUpdatesOfThreeSendersGetUnknownToo`: that case had only `BUSY` until an unrelated change gave its seed another course, on which 452 of 26,880 errors are `UNKNOWN`, as on real nodes.

# Update commands

The core applies a *group* of one key's updates in order, but orders no two groups. An update takes 140 to 200 ms.
A connection that waited for each one would get 5 to 7 a second, and the target is 5,000.

## Grouping in the key's lane

`KeyLane` already orders a connection's operations on one key. An update is a write that runs alone there, and takes the writes waiting behind it into its `UpdateGroup`.
Handoffs, refusals, `BUSY` retries and forwarding then treat the group as one write. These details came from reading the code, before any measurement:

- The first update of a lane starts after the rest of its socket read. Otherwise every pipeline would take two rounds, the first for one command.
- A plain `SET` behind an update joins the group as an unconditional replacement. Otherwise alternating `SET` and `INCR` would cost two waits for each pair.
- `PipelineWindow` halves when replies take over 300 ms. A queued update takes up to two rounds, so the window would shrink to about 150 commands. It now judges an update by two thirds of its own round.

Rejected: ordered groups that overlap in the core. They would save a shared connection half a round at the median. But the sequencer answers unchanged updates early, and repeats others after a failover, and both would have to respect the chain.

## The Java client

A session promises call order for its writes of a key. A request id names one group, so an update with an id cannot be grouped, and a repeated one cannot be ordered by a connection.

| Option | Verdict, by reasoning |
|---|---|
| Every update has an id, and waits for the previous one | 7 a second for threads that share a session |
| No order among updates | Two asynchronous `HSET`s could leave the first value |
| Separate client-side rounds for increments and for other writes | Each change of kind costs a round, so three price changes a second would fill the deadline |
| **An id only if no other write of the session and key is in progress, or if all are increments** | Chosen. The others are grouped at the node, and never resent. |

Valkey's commands take no options, and a trailing option would be ambiguous after `HSET`. `CUPDATE count command...` wraps them, so that one parser serves both kinds of client.

## Retries

`ShardRouter` repeats an update once, for both the Java client and a forwarding node, after the first attempt has expired. Its `AFTER` is 250 ms in the past, so that no voter refuses it and the chain of receipts is short.
The sender ignores a late reply to the first attempt, and reports any refusal of the second as `UNKNOWN`.

Every eighth seed sends updates through the real servers and clients. Of 45 such seeds, 36 caught an update that overlaps an earlier write, 14 a repetition without `FIRSTAFTER`, and 3 a refusal of a repetition that was reported as definite.
The first four failures without a planted bug were the workload's own: its pipelines waited forever for a machine that had lost power.

## Measurements

All nodes, the link emulator and the client shared three cores, with round trips of 12, 70 and 62 ms. Each row is one run, except the first.

| Run | Result |
|---|---|
| 60,000 `CINCRBY` on one connection, three times at each of four nodes | 12,100 to 13,400/s in `a`, and 10,800 to 11,700/s in `c`, whether local or forwarded |
| `scenarios/checkout.yaml`, Java client | p50 of 186, 177 and 211 ms in `a`, `b` and `c`, and no stock violation. The read p99 of 14 ms missed its limit, for all keys alike. 27% of the warm-up's requests failed, and none after it. |
| That sale with `--client shared`, 16 write connections a region, 5,000 reads/s and no other traffic, beside a test run | Exactly 700,000 of 700,000 units sold. **The p50 of 272, 260 and 309 ms misses 220**, since each group waits for the previous one. Read p99 was 7.7 ms, and 47 ms in the worst window. |
| The Java client's sale with four node faults and a cut | No stock violation. 96.5% of requests succeeded while a quorum existed, against a limit of 99%. A restart took 12 to 20 s on these cores. |
| 1,500 updates/s with three pauses and two kills | No error and no `UNKNOWN` in 88,620 updates. In one region whose own node was healthy, the key's read p99 was 33 ms; the cause is not known. |

A pipeline of 2,000 `GETEX` of a 1 MB value lost its connection in one of two runs, because all replies are encoded at once. [Bug 1540](bug-1540-update-replies-exhaust-heap.md) has the fix.

## Reads

A cached string still goes from the cache straight into the reply, after two more tests of the row's flags. A forwarding node needs the type and the deadline too.
A new option would break a mixed cluster, so the target volunteers them in replies to `MAXVALUE`, and only for rows that cannot exist before the upgrade is finalized.

## Comparison with Valkey

`ValkeyComparisonTest` compares whole replies, with type bytes and error texts. Its first run found one difference: quotes around the option in `Unsupported option`.
Reading the encoder for it found that `Long.MIN_VALUE` was written wrongly, which no earlier command could return.

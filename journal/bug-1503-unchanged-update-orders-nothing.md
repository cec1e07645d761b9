# Bug 1503: a write with `UNKNOWN` appeared after a later update that changed nothing

**Found by** two models, which tested updates and the clients, on real processes.

**How it showed.** A voter's flush stalled for 2 s. `SET lock me NX` got `UNKNOWN`, and the same connection's `DELIFEQ lock me` returned 0. The lock then appeared, and stayed. `HDEL` and `GETDEL` behaved alike, in 98 of 449 keys, and so did the Java client in 9 of 10 trials.

**Cause.** The sequencer answered an update that would change nothing from a quorum read. Such an update got no version and no reservation, so nothing superseded an entry that only the stalled voter had logged.

## Options

| Option | Verdict, by reasoning |
|---|---|
| Send the sender's `AFTER` with the attempt, and store a result if the row is older | It covers one connection or client. After a crash, the client releases its lock through another node, which has no fence. The Java client's `AFTER` is also always recent. |
| Store a result for every update | Each failed `SET NX` or sold-out purchase would write a row, invalidate near caches, and fail other clients' `IFVERSION`. |
| Bound the versions that a silent voter can have logged, and store one result per key | No bound holds without an assumption about clocks: a voter that still hears its peers stamps at the client's `AFTER`. |
| **Answer without a result only if every voter's lower entries have arrived** | Chosen. It needs nothing from the sender, so it covers stock clients, forwarding nodes and released Java clients. |

## Fix

Such an update now gets a version, and waits for the voters' lower writes, as the others do. That version is above every write that was logged before, and above the update's `AFTER`.
If all voters have reported that they sent everything below it, the sequencer knows each entry that can still appear. A quorum read then answers, provided that its row is at least the highest of those entries.
If a voter is silent or late, the batch gets a result, whose reservation discards that voter's entry.

`SequencerStatus.sentClock` was advisory, and answers now depend on it. That needed three changes:

- It predicted the floors of waiting writes. Later stamps now lie above it in any case, and a voter that hears too few peers does not advance it.
- It left out the results of a second sequencer, or of a stalled former one. The status now has a flag for those.
- It leaves out a write with `MAXVERSION` during its check of one second. That sets the flag once its `BEFORE` has passed. Setting it for the whole check would force rewrites of busy keys during a resumed import, and each rewrite fails that check.

An `IFVERSION` below the key's version fails whatever else appears, so it still takes only the quorum read. Otherwise, while a voter is down, each loser of a compare-and-set would raise the version, and fail the next attempt of all the others.

**Wrong first version.** A sequencer held its `sentClock` below its open batches, without a flag. A voter that took over then waited for all of them, and `FlashSaleUpdateTest.cutLinkFailsNoUpdate` got `UNKNOWN`. That form remains below feature level 3.

## Cost

Median latency in ms of 41 updates in virtual time, at round trips of 12, 70 and 62 ms:

| Update | Voters | a | b, the sequencer | c |
|---|---|---|---|---|
| Changes nothing, before | All | 31 | 16 | 81 |
| Changes nothing, after | All | 110 | 94 | 160 |
| Changes the key, before and after | All | 167, 169 | 157, 156 | 190, 190 |
| Changes nothing, before | c is down | 31 | 15 | |
| Changes nothing, after | c is down | 72 | 62 | |

With all voters, none of 123 such updates stored a row. While a voter is down or late, each batch of them stores a rewrite. That raises the key's version, and needs a write quorum. The rewrites caused bugs [1660](bug-1660-unchanged-updates-starve-far-writes.md) and [1661](bug-1661-rewrites-starve-compare-and-set.md).

**Test.** `UnchangedUpdateOrderTest`: a write or a result, behind a stalled flush, a crash or a cut, followed by an update at another voter; and an abandoned conditional write.

# Bug 74: requests failed at a read replica that imported a snapshot

**Found by** the project's own runs. In simulation seed 46014748 at 9bc03b84, 19 of 1,091 requests failed there. The seed then passed by chance, and seed 7004845 showed the same bug.

**Cause.** A burst overflowed the streams from two voters. The read replica kept some entries pending with one vote, since their other votes and commit notices were lost with those streams.
A quorum read then made a newer version visible, but still waited for the older pending entry. Nothing completes such an entry before the catch-up ends. The import only made that take longer than the deadline, and the short retention was a wrong lead.

**Fix.** A read waits for no pending entry at or below the version of its key's visible row.

| Failed requests in run seeds 1 to 150 | Before | After |
| --- | --- | --- |
| Scenario of 46014748 | 24; two runs over 1% | 3 of 134,724; none |
| Scenario of 7004845 | 134; one run over 1% | 34 of 300,807; none |

A later repetition of these 300 runs failed 24 of 429,618 requests, all with `DEADLINE`, and no run failed 1%. In the 23 that were traced, the node was fetching rows from a peer.
Nineteen were scans, which have no quorum read and so wait for that catch-up. The others were reads of keys, in the scenario with values of up to 12,000 bytes. That fits a known cause: a value that is too large for a quorum reply, and whose stream was lost, still waits for the catch-up.

**The remainder.** While too few streams are trusted, such a read now gets `UNAVAILABLE` at its third attempt, and so goes to another copy (`LostStreamReadTest`). A read replica that lags by 0.5 s forwards scans and plain reads at once (`SlowNodeTest`).
`DBSIZE`, `CHANGES` and `@shard` scans that are sent to that read replica still wait for it.

The former seed 852 draws the same links, heartbeat and socket buffers today. That scenario failed none of 14,623 requests in 200 runs even before the fix, so its cause stays unknown.

**Test.** `LostStreamReadTest`. `RecordedScenarioTest` keeps the three scenarios, and accepts no violation. It replaces `ReadReplicaBurstTest`, which accepted availability failures.

**Cost.** By reasoning, one cache lookup for a read that meets a pending entry.

# Bug 215: at W = N, a write lost to an earlier `UNKNOWN` one although no clock stepped

**Fixed** by [write order without clocks](write-order.md). The regression test is `SuccessiveSuspendsTest.suspendsAtFullQuorumLoseNoWriteToAnUnknownOne`.
The rest of this file describes the earlier design, whose proofs and expected failures are gone.

**Found by** simulation seed 8033065. Not run on real processes.

**How it showed.** At 3 of 3, a voter's clock stopped for 32 ms behind a cut. A write at another voter got `UNKNOWN` after 6 ms. The session's next write, at the resumed voter, got `OK` with a version 18 ms lower.

**Cause.** [Bug 118's fix](bug-118-stopped-clock-at-full-quorum.md) notices a stop by a step of the shard's clock. A short stop makes none. At 2 of 2 a long one makes none either, if the peer is suspended right after the stamp.

**Fix.** Each status carries the highest stamp for which its sender had replied `UNKNOWN` when the echoed packet arrived. A new incarnation reports its recovered clock. A write is acknowledged once every peer has given one of three proofs:

- That stamp was lower when a later packet arrived. This needs no clock.
- Its stream is applied past the stamp, and no higher version of the write's keys has arrived.
- An echo within 30 ms of the stamp shows an unchanged clock offset. Without this, a client with very short deadlines would fail every contended write at the other voters.

| Attempt | Result |
| --- | --- |
| Any later echo proves the offset | The peer's equal stop restored the offset, and the write was lost. |
| The stream's proof as at other quorums: void after a stop, and none for a batch | Over 200 writes of the seed got `UNKNOWN`, though 1,500 other seeds passed. All keys of a batch are now watched. |
| A round trip before every stamp | It would double the write latency. Not built. |

**Second fix.** A scripted simulation lost the write when the peer stopped next, for as long as the coordinator had, and their earlier packets were lost. At a round trip of 70 ms, stops of 15 to 60 ms did that.
Lost packets now void the third proof, as in [bug 300](bug-300-successive-short-suspends.md). Test: `SuccessiveSuspendsTest.suspendsAtFullQuorumLoseNoWriteToAnUnknownOne`.

**What remains,** for that bug's reason: such stops that leave a gap of under 35 ms. `ClockKnownIssuesTest.successiveSuspendsOf20MillisAtFullQuorumLoseAWriteToAnUnknownOne` is the expected failure.

**Test.** `VersionOrderTest.stopWithoutAClockStepLosesNoWriteAtFullQuorum`, and the seed in `RecordedScenarioTest`.

**Cost.** In the seed, where 4% of the writes time out, 47 of 10,475 more get `UNKNOWN`. They have contended keys, and 41 were sent in the first 1.4 s. Reasoned: 8 bytes per status, and at W = N a hash table operation per row of a batch.

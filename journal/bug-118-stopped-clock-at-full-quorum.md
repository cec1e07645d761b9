# At W = N, a resumed node's write lost to an earlier `UNKNOWN` one

**Fixed** by [write order without clocks](write-order.md). The regression tests are `VersionOrderTest.writeOfTwoResumedVotersDoesNotLoseToAnEarlierOne` and `ClockQuorumTest.unconfirmedWriteNeverReplacesALaterOne`.
The rest of this file describes the earlier design, whose proofs and expected failures are gone.

Found by the model tester of the clock fixes. With two regions, b0 was suspended with its clocks, and a write at a0 got `UNKNOWN`. The next write, at b0, got `OK` and lost to it, in 4 of 4 trials.

## Cause
At W = N every acknowledged write has the coordinator's vote, so [stamps were not verified](bug-10-stopped-clock-without-clock-option.md). But a0 had [released its write](bug-05-unknown-write-order.md) by extrapolating b0's stopped clock.

## Fix
A write gets `UNKNOWN` if the shard offset has stepped by over 20 ms since its stamp, and a higher version of one of its keys has arrived. The votes of all N bring both.
The clock proofs of other quorums were not used: at W = N a replica serves without clock offsets, so every contended write would fail while it has none.

A stop of under 20 ms plus a one-way delay is not noticed this way: see [bug 215](bug-215-short-stop-at-full-quorum.md).

## What remains
A second model tester showed the same at 2 of 3, in 10 of 10 trials, and at 9bc03b84 too. a0 and b0 were suspended together, and a write at c0 got `UNKNOWN`. They resumed, did not hear c0 for 50 ms, and acknowledged a lower version.
The two cannot tell that run from one without a suspend, so only c0 could prevent it, by not trusting its estimate of their clocks.

**Tried:** `CommitWait` released a write only once W-1 peers' packets showed a clock within 8 ms of its stamp. That ended the simulated case. But two scripted fault runs then failed 1.1 and 1.6% of the requests to a healthy quorum,
and write p50 beside read replicas rose to between 107 and 117 ms, against a limit of 90. It was undone: failures after an ordinary restart are worse than this case, in which the released promise already excepts a coordinator whose clock lags.
[Stamp limits](bug-220-slew-confirms-low-stamp.md) do not help: the two voters' clocks agree, so they need no proof from c0. Requiring it would fail every write in the 500 ms after a kill.
`ClockKnownIssuesTest` has the expected failure.

## Test
`VersionOrderTest.resumedNodeOfTwoDoesNotAcknowledgeAWriteBelowAnUnknownOne`

## Cost
Reasoned: a hash table operation per write at W = N. Contended writes that are in flight at any step of the shard's clock get `UNKNOWN`.

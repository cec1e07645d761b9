# Bug 220: a slew after a suspend confirmed a low stamp

**Fixed** by [write order without clocks](write-order.md). The regression tests are `VersionOrderTest.slewAfterAStopDoesNotConfirmALowStamp` and `SilentVoterTest.writeAfterAStopThatADelayHidesDoesNotLoseToAnUnknownOne`.
The rest of this file describes the earlier design, whose proofs and expected failures are gone.

**Found by** the model tester of the clock fixes.

**How it showed.** A voter was suspended with its clocks for 55 to 120 ms, stamped a write, and then slewed forward by the lost time. The write got `OK`, and lost to an earlier acknowledged one, in 11 of 14 trials. Now 12 of 12 get `UNKNOWN`.

**Cause.** The [proofs by clock and offset](bug-10-stopped-clock-without-clock-option.md) took the offset at an echo of any age for that at the stamp.

**Fix.** The echo of a packet sent over 30 ms after the stamp counts only if no link has shown a stop, and the peer's packets have arrived without a gap (75 ms by default) since the stamp.
The proof by clock also charges both clocks' largest slew beyond those 30 ms. Each status is now checked as it is read, so that a pause of the coordinator skips no prompt echo.

**What remains.** If a slew cancels the whole stop behind a cut, every node gets the same input as in a plain cut. The peer's stream then proves the stamp, and [version order holds only per key](bug-127-version-order-across-keys.md).

**Test.** `VersionOrderTest.slewAfterAStopDoesNotConfirmALowStamp`. `ClockKnownIssuesTest.writeBeforeASlewBehindACutIsBelowAnAcknowledgedOneOfAnotherKey` is the expected failure.

**Cost.** Reasoned: a write that is in flight across a cut gets `UNKNOWN` if another voter overwrites its key meanwhile. None of 1,500 seeds failed.

**On real processes,** the next model tester showed that an isolated third voter's earlier `UNKNOWN` write then replaced the acknowledged one, in 2 of 2 trials.
Cuts of 120 ms gave `UNKNOWN` to 9 of 1,276 contended writes, against none at 9bc03b84, and to 23 of 473 beside a dead voter.

**Second fix.** Unless N-W peers' clocks limit a stop to 50 ms, the stream's proof needs every peer, and no echo proves a stamp after 330 ms, in which slews can cancel that much.
So that a dead voter blocks nothing, voters grant each other stamp limits (`StampLimits`), which bound its writes from 500 ms after its last packet.

`reproductions/hidden_suspend_loses_write.py` lost the acknowledged write in 8 of 8 trials before. Now that write gets `UNKNOWN` in 9 of 9. `SilentVoterTest` has the tests.

**Its cost.** A voter that no peer has heard for 500 ms replies `UNAVAILABLE`. A status is 17 bytes longer, and the peer protocol's version is 8. [Bug 361](bug-361-silent-voter-fails-delayed-writes.md) has the writes that now get `UNKNOWN`.

**Still open.** A stop of up to 50 ms that a slower link or a slew hides can let an isolated voter's `UNKNOWN` write win. That write must have timed out, or its node crashed, within the stop.
Two peers get the same input as from jitter, so a fix must fail writes in jitter. A limit of 2 ms was built, and ended the scripted losses.
But in the second around a kill it failed 224 of 500 uncontended writes under jitter of 40 ms, and 17 at a peer's pause of 100 ms, against none. It was undone, since a dead replica must not make writes fail.
`ClockKnownIssuesTest.writeAfterAShortStopThatADelayHidesLosesToAnUnknownOne` is the expected failure.

# Bug 220: a slew after a suspend confirmed a low stamp

**Found by** the model tester of the clock fixes.

**How it showed.** A voter was suspended with its clocks for 55 to 120 ms, stamped a write, and then slewed forward by the lost time. The write got `OK`, and lost to an earlier acknowledged one, in 11 of 14 trials. Now 12 of 12 get `UNKNOWN`.

**Cause.** The [proofs by clock and offset](bug-10-stopped-clock-without-clock-option.md) took the offset at an echo of any age for that at the stamp.

**Fix.** The echo of a packet sent over 30 ms after the stamp counts only if no link has shown a stop, and the peer's packets have arrived without a gap (75 ms by default) since the stamp.
The proof by clock also charges both clocks' largest slew beyond those 30 ms. Each status is now checked as it is read, so that a pause of the coordinator skips no prompt echo.

**What remains.** If a slew cancels the whole stop behind a cut, every node gets the same input as in a plain cut. The peer's stream then proves the stamp, and [version order holds only per key](bug-127-version-order-across-keys.md).
By reasoning, an isolated third voter's earlier `UNKNOWN` write can then win too. Only failing every write that is in flight across a cut would prevent that, which was not built.

**Test.** `VersionOrderTest.slewAfterAStopDoesNotConfirmALowStamp`. `ClockKnownIssuesTest.writeBeforeASlewBehindACutIsBelowAnAcknowledgedOneOfAnotherKey` is the expected failure.

**Cost.** Reasoned: a write that is in flight across a cut gets `UNKNOWN` if another voter overwrites its key meanwhile. None of 1,500 seeds failed.

**On real processes,** the next model tester showed that remainder: an `UNKNOWN` write replaced an acknowledged one in 2 of 2 trials. The expected failure covers only the order across keys.
Cuts of 120 ms gave `UNKNOWN` to 9 of 1,276 contended writes, against none at 9bc03b84, and to 23 of 473 beside a dead voter.

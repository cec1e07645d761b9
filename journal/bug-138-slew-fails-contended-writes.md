# Bug 138: a fast slew makes contended writes get `UNKNOWN`

**Fixed** by [write order without clocks](write-order.md). The regression tests are `ContendedWriteTest.slewFailsNoUnheldWrite` and `fasterLinksFailNoUnheldWrite`.
The rest of this file describes the earlier design, whose proofs and expected failures are gone.

**Found by** the model tester of the clock fixes. It came with the fix of [bug 10](bug-10-stopped-clock-without-clock-option.md), which lost writes.

**How it showed.** Eighteen connections wrote one key while a clock slewed by 83,333 ppm. At each slew's start, 4 to 6 writes got `UNKNOWN`. None did at 5,000 ppm. No answer was wrong.

**Cause.** After 8 ms of slew, the node that falls behind discards its clock offsets. The stamps of the last round trip then have no proof by clock or offset, and a concurrent higher version voids that by stream.

**Fix.** A fourth proof, which needs no clock. Each status carries the highest stamp that its sender had answered as a coordinator when the echoed packet arrived. If that is lower at every peer, for a packet sent after the stamp, no higher version was answered before the write.
The hold makes it so, since it delays an acknowledgement by more than a one-way delay. In six scripted slews with 1,000 writes each, 62 writes failed before, and none after. On real processes, none of 6,673 failed in six slews.

**What remains.** The proof fails beside a silent voter whose [stamp limit](bug-220-slew-confirms-low-stamp.md) has not expired, or if writes are acknowledged within a one-way delay, as under `ack_hold=off`. Two ways to pass those writes were rejected by reasoning, since each allows a false `OK`:

| Option | Counterexample |
| --- | --- |
| Keep the offset from the time of the stamp | A stop, during which a queue on the outgoing link drains |
| Let the stamp lag by as much as the peer's hold | A peer's later stop, as in [bug 126](bug-126-second-suspend.md), then hides a stop that is longer by the hold |

**Test.** `VersionOrderTest.slewFailsNoWriteOfAContendedKey`. `ClockKnownIssuesTest.slewFailsWritesOfAContendedKey` is the expected failure, with `ack_hold=off`.
`fasterLinksFailWritesOfAContendedKey` is another: a link that becomes faster voids the offsets too. Seed 9011555's scenario has such links and no hold, and fails availability with 2 of 32 run seeds.

**Cost.** None beyond the status field of [bug 215](bug-215-short-stop-at-full-quorum.md).

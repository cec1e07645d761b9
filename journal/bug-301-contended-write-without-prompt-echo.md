# Bug 301: a contended write without a timely echo gets `UNKNOWN`

**Fixed** by [write order without clocks](write-order.md). The regression tests are `ContendedWriteTest.shortCutFailsNoWrite` and `timeoutAtAPeerFailsNoWriteOverASlowerLinkAtFullQuorum`.
The rest of this file describes the earlier design, whose proofs and expected failures are gone.

**Found by** the model tester of the clock fixes, with cuts of 50 to 120 ms, and by seed 9102879 at 5 of 5, whose scenario misses the availability limit with 18 of 32 run seeds.

**Cause,** by reading: the prompt echoes are lost or delayed, and a peer answers a higher version of the key meanwhile. No [proof of the stamp](bug-10-stopped-clock-without-clock-option.md) remains.

**No fix was built.** Accepting late echoes lost writes in bugs [215](bug-215-short-stop-at-full-quorum.md) and [220](bug-220-slew-confirms-low-stamp.md).

**Test.** `ClockKnownIssuesTest.shortCutFailsWriteOfAContendedKey` and `timeoutAtAPeerFailsWriteOverASlowerLinkAtFullQuorum` are the expected failures.

**More often since [bug 215's second fix](bug-215-short-stop-at-full-quorum.md),** which voids a prompt echo after lost packets. Seed 12004576, at 3 of 3, fails 37 requests in 24 run seeds, against 9 before.
It and seed 12004010, which failed before too, are the two of 10,000 seeds from 12000000 that miss the availability limit.

The model tester of that fix measured it on real processes, with 18 writers of one key and the link a-c cut. With 2% loss in bursts, 38 of 2,684 writes failed, and with six pauses of 60 ms, 19 of 504. None did before the fix, nor for distinct keys or without the cut. The fix stays, since it prevents lost writes.

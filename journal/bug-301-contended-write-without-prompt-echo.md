# Bug 301: a contended write without a timely echo gets `UNKNOWN` (open)

**Found by** the model tester of the clock fixes, with cuts of 50 to 120 ms, and by seed 9102879 at 5 of 5, whose scenario misses the availability limit with 18 of 32 run seeds.

**Cause,** by reading: the prompt echoes are lost or delayed, and a peer answers a higher version of the key meanwhile. No [proof of the stamp](bug-10-stopped-clock-without-clock-option.md) remains.

**No fix was built.** Accepting late echoes lost writes in bugs [215](bug-215-short-stop-at-full-quorum.md) and [220](bug-220-slew-confirms-low-stamp.md).

**Test.** `ClockKnownIssuesTest.shortCutFailsWriteOfAContendedKey` and `timeoutAtAPeerFailsWriteOverASlowerLinkAtFullQuorum` are the expected failures.

**More often since [bug 215's second fix](bug-215-short-stop-at-full-quorum.md),** which voids a prompt echo after lost packets. Seed 12004576, at 3 of 3, fails 37 requests in 24 run seeds, against 9 before.
It and seed 12004010, which failed before too, are the two of 10,000 seeds from 12000000 that miss the availability limit.

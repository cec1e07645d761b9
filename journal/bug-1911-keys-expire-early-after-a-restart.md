# Bug 1911: keys expire early after a voter's restart

**Fixed.** Found by a model that tested reads. Release 0.3.0 has it too.

**How it showed.** Real nodes with default settings were restarted beside pauses and one-way cuts, on overloaded cores, at round trips of 100 to 140 ms.
In two runs, 8 reads missed a key up to 40 ms before its `PXAT` deadline, and 11 returned one 11 to 17 ms after it. A run without restarts had neither. Two runs of 0.3.0 had only late reads.
The checker is sound, by reading: a key's deadlines only rise, it takes the time after a missing reply and before a request that returned a value, and all processes share one wall clock.

## The cause of early expiry

Steps 1 to 3 are **shown in virtual time**. That the tester's runs took this course is **by reading**, since they did not record the nodes' clocks.
It fits them: each early read came within 5 s of the return of a voter that can be the sequencer, and its version is 0.4 to 0.6 s before the deadline, as that of a rewrite is.

1. A restarted voter takes the shard's time from its peers' packets, so it lags by one link delay. `WallClockQuorum` steps that away once a link is measured, but waits only 2 s for it. Pauses, cuts and jitter can delay the measurement for longer. The lag then shrinks by 0.5 ms a second.
2. With a lag of over 20 ms, that voter takes its own lag for the whole shard's. If it is the sequencer, it makes deadlines final by rewrites, and stores the lag as a negative `finalLeadMillis`.
3. The other voters do not lag, so they expire those rows early by that much.

**The script.** In a `ScriptedShard` with round trips of 100, 140 and 120 ms, voter 1 is down for 5 s. For the next 3 s, the links to it alternate between 0 and 5 ms of extra delay every 150 ms.
Two seconds later, a key is written with a deadline 2 s ahead, and every voter reads it each millisecond. Times are relative to the deadline; each row is one run.

| Build and case | Lag of voter 1 | First "missing" at voters 0, 1 and 2 | Last read of the value at voter 1 |
|---|---|---|---|
| 70c3a2ea, no extra delay | 0 | 3, 2, 2 ms | -3 ms |
| 70c3a2ea | 48 ms | -46, 1, -40 ms | -3 ms |
| 91660b89 | 48 ms | -46, 1, -40 ms | -3 ms |
| 0.3.0 | 48 ms | -43, 6, -33 ms | -51 ms |
| 70c3a2ea with the first fix below | 0 | 2, 2, 3 ms | -3 ms |

So the commits after 91660b89 did not cause it. A key that was written 33 s later still expired 29 ms early.
Restarting voter 0 or 2 instead expired nothing early; that voter's reads waited up to 59 ms past the deadline. At round trips of 12, 70 and 62 ms, the script left no lag.

**One part is new since 0.3.0.** Voter 1 returned the value for 43 ms after voter 0 had reported it missing, which breaks EX4. The rewrite became visible there 50 ms later than at voter 0.
By reading, [the expiry bound](expiry-design.md) covers the older row meanwhile, and so gives it a lead of 0, while the rewrite has -48 ms. In 0.3.0, those reads waited.

## The cause of late expiry

`DeadlineClock` treated a lag of up to 20 ms as none, and `ExpiryClock` corrects a lagging copy only by peers whose link is measured. All late reads of the real runs were within those 20 ms.
It shows in virtual time at round trips of 34 to 48 ms, if the jitter lasts. A step of all wall clocks by 15 ms likewise moved every expiry by that much.

## The fix

1. **The lead is the shard's, and not the member's.** Each status already has its sender's shard time and wall time. A member now takes the highest time of any voter for the shard's, which needs no measured link if the wall clocks agree.
   So a lagging voter stores the same lead as its peers, gives a TTL the same start, and keeps promising. The highest, and not that of W voters, because all voters approach it: a lower lead would expire the row early once they have.
2. **The lag goes once a link is measured.** A voter steps to a peer's measured time, up to the time of the wall clocks, so that errors cannot add up. Voters that start together step until their links are measured, instead of for 2 s, up to the time that their wall clocks allowed when they first agreed.
3. **Both clocks must agree.** No request returns a value once the wall clocks have passed its deadline, whatever the row's lead. None finds the key missing before that either: see [bug 1301](bug-1301-clock-step-expires-final-rows-early.md).

No packet or stored format changed. Beside a sequencer of release 0.3.0, its own lag still enters its rows.

**Wrong turns.** The first trial of step 2 built on the peers' causal times, which lag too after restarts in turn; it left 39 ms. With step 1 alone, the sweeper compared the shard's lead with its own time, and so skipped rewrites in a leading shard.
Step 1 caused [bug 2081](bug-2081-lagging-wall-clock-stops-promises.md). Step 3 first used an unrounded Unix time, up to a millisecond below the one that the node reports, and seed 26 failed by that.
Seed 91000676 then returned a value 13 ms late: the bounds of an unmeasured or asymmetric link let the deadline clock keep a time that lags. Step 3 now also takes the time that the majority's wall clocks show if they agree. Doing so only on unmeasured links did not fix that seed.

**Cost**, by reasoning. While a voter lags, its reads at a deadline wait for that lag. If its wall clock leads by less than a link's delay, they wait for that lead, and its TTLs are that much longer. One voter whose time leads by over 20 ms now puts the whole shard on the [slower path](expiry-design.md#what-stays).

**The remainder,** a wall clock that is wrong by less than a link's delay, was shown and fixed as [bug 2404](bug-2404-slightly-wrong-clock-moves-expiry.md).

**Seeds** with expiring keys and the stricter check: 510 of the seeds 1,000 to 2,199 passed before the last change, and 118 of the seeds 0 to 299 after it. None of those failed.

**Test.** `ExpiryInstantTest` reads at every voter every 2 ms around a deadline, and allows 3 ms. Without the fix, six of the eight cases of `voterWithUnmeasuredLinksMovesNoDeadline` fail, by up to 48 ms, and so do the tests of restarts in turn, of restarts together, of a shard with only unmeasured links and of small steps.
`testing/reproductions/restart_shifts_expiry.py` runs the case on real processes. With release 0.3.0, four of five keys were missing 43 to 47 ms early; now none is early or late by a millisecond.

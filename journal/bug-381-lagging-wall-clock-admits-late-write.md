# Bug 381: a node whose wall clock lags accepted a late write that carries `CLOCK`

**Found by** a model, while it looked for the cause of [bug 380](bug-380-lagging-majority-admits-late-write.md) elsewhere. Shown on real processes.

**How it showed.** c0's wall clock lagged by 30 s. It accepted a connection's first write 3 s after its `CLOCK`, with a deadline of 1 s, and that replaced a later acknowledged write.

**Cause.** A connection's first writes are [aged by the node's wall clock](abandoned-writes.md#senders-of-clock-alone), which was corrected only for a lead.

**First fix.** The node added the lag that a majority of its shard's voters prove.
The model tester of that fix let two wall clocks lead by an hour. The correct node then took every age for a clock offset, and accepted a late write, 3 of 3 times. Beyond 20 minutes it now adds no lag; the script's case `leading` shows that.

The next model tester killed a voter, which left no majority. With c0's clock 30 s behind or an hour ahead, 9 of 9 late writes won. A lag, or a lead of over 10 minutes, now counts unless a majority rules it out. With 20 minutes, a further tester got a write of 3 s through at a lead of 1,199 s.

**Fix.** Those rules corrected nothing while the node was not serving or heard no voter, and without a majority a wrong clock could hide a delay of over 10 minutes.
`VoterWallClocks` now computes an age by each clock, and discards the impossible ones individually: see [bug 380](bug-380-lagging-majority-admits-late-write.md). It works in every state of the replica,
and keeps a silent voter's last reading against the [interval clock](interval-clock.md).

**Last case.** A node that has heard no voter since it started has only its own wall clock. It does not serve then, but it forwards. So it now gives such a write a `BEFORE` of its `CLOCK` plus its timeout, which the coordinator checks by the shard's time.
Waiting until a voter is heard would have failed the writes of a node that is still opening its disk, or whose own shard is down. In that state, a client whose clock lags the shard's time by more than the timeout gets `UNAVAILABLE`.

**Tests.** `LateFirstWriteTest` replaces the expected failure of `WriteAgeTest`, which checked only the age. `WriteAgeTest`, and the cases `local` and `dead_voter_*` of `late_write_beside_lagging_wall_clock.py`. Its case `isolated` fails at e6180f52.

**Cost.** By reasoning, if two of three wall clocks lead, the third node now refuses a connection's first writes too. A lagging node also refuses those of a client that shares its clock.
With two regions or beside a dead voter, one leading clock now causes the refusals of [bug 219](bug-219-leading-wall-clock-refuses-writes.md) at both nodes.

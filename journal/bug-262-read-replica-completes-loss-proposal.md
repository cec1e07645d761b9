# Bug 262: with five voters, a read replica kept the writes that FORCERECOVERY gave up

**Found by** reading, for [bug 260](bug-260-survivor-discards-last-copy.md), and then shown in the simulation. It was not tried on real processes.

**Cause.** A read replica merged the open [proposals](bug-117-unheard-forced-recovery.md) in the voters' packets. Two concurrent acceptances completed one there, which put the record into effect without comparing the disk with it.

**Fix.** A read replica adopts no open proposal.

**Test.** `ExcludedSurvivorTest.readReplicaThatHearsEveryAcceptanceIsRebuilt`.

**Cost.** None expected.

# 105: a voter that returned after FORCERECOVERY served rows that the others lacked

**Found by** the model tester for recorded histories: 100 of 100 keys went backwards in a session.

**Cause.** As [K30](bug-30-forced-recovery.md). The others' `visibleThrough` had passed the lost commits, so only anti-entropy spread them.

**Fix.** The `LossRecord` names the voter. The others ignore its packets until it has seen the record. It keeps its disk if it left before the record's clock, which is the usual case after a lost region; otherwise it is rebuilt.
Since that sets a copy aside, a forced recovery now still waits for every peer that it hears, and for W-1 peers, without which it cannot serve anyway.
The first version lacked the second condition: with two regions, forcing an empty node set aside the only copy (`forcedRecoveryThatCannotServeGivesNothingUp`).

The first version caused [bug 117](bug-117-unheard-forced-recovery.md).

Merging the voter's rows back would lose less. It was rejected because nobody may serve them before a quorum has them, and their number has no limit. They stay in `*.damaged`.

**Tests.** `LostWritesTest`: `forcedRecoveryRebuildsTheReadReplicaAndTheReturningVoter`, `voterThatLeftBeforeTheLostWritesKeepsItsDisk`.

**Cost.** Writes that were given up no longer come back through anti-entropy.

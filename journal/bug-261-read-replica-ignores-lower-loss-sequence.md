# Bug 261: a read replica ignored the loss record of a survivor

**Found by** the model tester of slot moves.

**How it showed.** After the steps of [bug 260](bug-260-survivor-discards-last-copy.md), a read replica that returned later was not rebuilt. It returned 100 of 100 rows that every voter reported missing.

**Cause.** The survivor had missed two records, so the new one got sequence 1, and the read replica knew sequence 2. [Bug 194](bug-194-read-replica-outlives-emptied-shard.md) had solved this only for a shard without any data.

**Fix.** Every record that excludes no voter takes its sequence from the shard's time in seconds.

**Remainder.** That was too low if the survivor's disk was older than the last such record and the wall clocks were set back. The second fix of bug 194 does not depend on the order of sequences.

**Tests.** `ExcludedSurvivorTest.readReplicaThatKnowsMoreRecordsThanTheSurvivorsIsRebuilt` and `readReplicaIsRebuiltAfterASecondLossWithEarlierClocks`.

**Cost** (reasoned). After the loss of W disks, a read replica that had left before the lost writes is rebuilt too.

# Bug 411: a read replica kept lost rows after a forced recovery reused a sequence

**Found by** the model that fixed the remainder of [bug 194](bug-194-read-replica-outlives-emptied-shard.md), and shown on real processes. It needs no clock fault.

**How it showed.** A voter missed two forced recoveries and 100 writes, and then was the only survivor of a third. A read replica that returned later had 100 of 100 new values at confidence 1, and every voter had the old ones.

**Cause.** The third record got a sequence below the read replica's, and the voters adopted the higher record. If further recoveries instead brought the sequence to one above the read replica's, it took that record for the successor of its own, and trusted its `keptClock`.

**Fix.** The second fix of bug 194. A read replica no longer compares `keptClock`.

**Tests.** `ExcludedSurvivorTest.readReplicaIsRebuiltAfterForcedRecoveriesFromAnExcludedSurvivor` and `reproductions/read_replica_outlives_lost_record.py`.

**Cost** (reasoned). A forced recovery also rebuilds a read replica that had left before the lost writes, such as one in a lost region.

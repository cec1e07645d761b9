# Bug 266: a read replica discarded its disk in a loop

**Found by** the model tester of the operator's tools.

**How it showed.** With `tombstone_retention_s=2` and steady deletes, a restarted read replica discarded its disk 55 times in 63 s, and never served.

**Cause.** Purges waited only for a read replica that was reachable. One that discards its disk stops at its first packet, before the voters count it as reachable. Reopening takes over a second, in which the next purge made it outdated again.

**Fix.** A voter also confirms no purge for 5 s after it has seen a new incarnation of a read replica, unless that one serves.

**Rejected.** An empty disk could adopt the purge without a discard. But a `visibleThrough` of 0 does not prove that it is empty, and a mistake would bring deleted rows back.

**Test.** `PurgeFaultTest.noPurgeStartsWhileAReadReplicaReopensAfterADiscard`.

**Cost** (reasoned). A read replica that restarts more often than every 5 s blocks purges; `purge_waiting_for` then says `read_replica`.

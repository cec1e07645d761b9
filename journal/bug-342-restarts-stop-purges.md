# Bug 342: recurring restarts stopped all purges (partly open)

**Found by** a model's reading of the code, and confirmed in a scripted simulation.

**How it showed.** With a retention of 8 s, a shard whose voters all restarted after each 3 s of service made no purge in 12 restarts.

**Cause.** The deferral of [bug 61](bug-61-cursor-after-rebuilds.md) ends after one retention, but each restart of the proposer reset that timer.

**Fix.** The deferral also ends once the oldest tombstone is two retentions overdue.

**Open.** A shard's first purge still needs the first region's voter to serve for one retention. The same limit there would end a long backfill at a restart, which is bug 110. A fix must store the time of the last backfill.

**Tests.** `PurgeFaultTest.restartsWithinEachRetentionDoNotStopPurges` and `expectedFailureRestartsWithinEachRetentionStopTheFirstPurge`. A first test, which restarted one voter after each 1.5 s of service, passed without the fix.

**Cost** (reasoned). Such a purge has a recent reader clock. It can expire a cursor that no log covers, and rebuild a read replica that has been down since before the restart.

# Bug 382: a session went backwards between a read replica and the only voter

**Found by** simulation seed 1151. It was not shown on real processes.

**How it showed.** With one region, the voter's replica thread stalled while a read replica caught up from its log. A session read a new row at the read replica, and then an older one at the voter.

**Cause.** A read replica can fetch a row that the voter has flushed but not yet installed. Its replies raise every entry of the token, so that the voter sees them in another region's. With one region the token has only the voter's own entry, which a voter ignores.

**Fix.** The only voter of a shard that has a read replica checks the whole token. The simulated clients follow the same rule.

**Test.** `TakeoverTest.onlyVoterChecksTheTokenOfItsReadReplica`.

**Cost.** By reasoning, with one region and read replicas, a read at the voter with a very recent token waits for the slot's pending writes, or for the replica thread.

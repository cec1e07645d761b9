# Bug 652: the client did not follow the read replicas of an idle shard

**Found by** seed 52200217 at db68caf4, whose client still lacked a connection 40 s after the traffic.

**How it showed.** A shard's read replica was replaced, and the shard got no further request. The client never connected to the new one. No answer was wrong, but the shard's next reads would have had only the voter.

**Cause.** Only the start of a request applied a new topology's read replicas.

**Fix.** The timer of the region's voter applies them too. It fires about once a second.

**Test.** `FailoverTest.idleClientConnectsToAnAddedReadReplica` fails without the fix.

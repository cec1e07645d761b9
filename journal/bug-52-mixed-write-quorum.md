# Bug 52: a move between shards with different write quorums hangs

**Found by** the model tester of operator procedures.

**How it showed.** `cluster reshard` never ended, in either direction.

**Cause.** A node computed the other shard's fingerprint with its own W. Behind that was a second mistake: the source counted complete copies against its own W, which would have committed too early or never.

**Fix.** TCP frames use a fingerprint without W. Datagrams keep it, so voters of one shard that disagree on W still exchange no vote. The destination reports its W in each status.

**Test.** `MissedMoveTest.slotsMoveBetweenShardsWithDifferentWriteQuorums`, with one destination voter down so that the source's W cannot be reached.

**Cost.** The peer protocol changes.

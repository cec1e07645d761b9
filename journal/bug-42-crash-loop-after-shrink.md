# Bug 42: a voter that missed a shrink never serves again

**Found by** the model tester of slot moves and changes.

**How it showed.** `IndexOutOfBoundsException` at each opening of the replica.

**Cause.** Its control rows showed an unfinished move, so it sent a status to the source. The fingerprint of that removed shard was computed on the replica thread.

**Fix.** A shard that the topology lacks has an empty network. Sends and fetches fail as for a dead node, and the voter gets the remaining steps and the rows from its peers.

**Test.** `PeerLinksTest.removedShardHasAnEmptyNetwork`.

**Cost.** None. Nothing on disk was wrong.

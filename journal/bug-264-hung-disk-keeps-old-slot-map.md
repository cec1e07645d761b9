# Bug 264: a node whose disk hung kept an old slot map

**Found by** the model tester of slot moves, with [bug 263](bug-263-hung-disk-freezes-destination.md).

**How it showed.** After a shrink, that node forwarded moved keys to the removed shard, and both of its workers were blocked in `MERGETOPOLOGY`.

**Cause.** The fix of bug 195 adopts a topology whose write has failed. A hung write never fails.

**Fix.** Another thread writes the topology, and after 5 s the write counts as failed. No second one starts until it has ended, and later merges do not wait for it again.

**Test.** `UnstoredTopologyTest.hungDiskDefersOwnMembersButNotOtherShards`.

**Cost** (reasoned). `MERGETOPOLOGY` fails at a node that needs over 5 s for the write, and succeeds if repeated afterwards.

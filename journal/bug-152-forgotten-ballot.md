# Bug 152: a wiped voter of shard 0 completed a reshard's majority

**Found by** a model tester's reading, and shown with mock nodes. Two conflicting steps were not produced on real processes.

**Cause.** A step is chosen once a majority of shard 0 has stored it. A wiped voter answers `MERGETOPOLOGY` at once. With the step's other holder down, a second command could choose another step under that number.

**Fix.** Unless all voters answer, only those that have recovered count. They have reached enough peers, with which they exchange topologies at the start and within a second of a link's return.

**Test.** `TopologyPublisherTest`.

**Cost** (reasoned). One more probe per voter while one is down. A reshard then waits for a recovering voter.

# Bug 114: `DEL` counted keys in a read replica's copy

Found by the model tester for clients.

**Symptom.** `GET` returned a new key at the voter, and a following `DEL` at the read replica returned 0, in 8 and 12 of 60 trials.

**Cause.** As in [bug 26](bug-26-scan-at-read-replica.md), whose fix missed it: the read behind the count was not routed like a plain read.

**Fix.** It now is. The delete shares its settings, so the forwarder applies that routing only to reads.

**Test.** `TakeoverTest.readReplicaAnswersNoPlainReadWhileTheVoterIsPresent`.

**Cost.** By reasoning, one more hop within the region for a `DEL` at a read replica.

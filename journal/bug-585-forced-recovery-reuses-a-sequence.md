# Bug 585: a forced recovery from an excluded voter lost to the earlier ones

**Found by** `OperatorScheduleTest`, in one of 400 seeds. It also occurs at e6180f52.

**How it showed.** Two forced recoveries excluded voter c. A third then excluded b, and recovered an erased a from c. When b returned, it kept its disk, and the voters had different rows.

**Cause.** c had missed both records, so the third had the sequence 1. b's record with the sequence 2 replaced it, and b never saw that it was excluded.

**Fix.** If a forced recovery's record has the later cutoff clock but not the higher sequence, the merge gives it the next sequence. b is then rebuilt.

**Limit,** shown by an expected failure in `ExcludedSurvivorTest`. The two sides share no voter with a disk, so only their clocks order the records. If the later recovery has the earlier clock, the voters still differ until anti-entropy repairs them.
With a lead of 60 s, the returning voter lacked a write that the other two had acknowledged after the later recovery. A restart also advances a clock by up to 1 s, so the voters differed without any wrong wall clock when the later recovery's voter started at the instant at which the other was cut off.

**Rejected.** Sequences that count seconds, as after the loss of W disks. A gap in the sequence tells a voter that it has missed a record, so every excluded voter would be rebuilt.

**Test.** `ExcludedSurvivorTest.voterOfEarlierForcedRecoveriesIsRebuiltAfterOneFromTheirExcludedVoter`.

**Cost** (reasoned). The generation changes once more at b's return, which rebuilds the read replicas.

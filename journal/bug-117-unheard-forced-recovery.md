# 117: a FORCERECOVERY that no peer heard discarded the last copy of later writes

**Found by** the model tester who checked the fix of [105](bug-105-returned-voter.md), of which it was a regression. A node that was cut off accepted the command. Its peers, unaware,
acknowledged writes, and one lost its disk. The record then set aside the other, and 100 of 100 writes were lost.

**Cause.** The node counted a stream that was synchronized long before, and a voter obeyed a record of any age.

**Fix.** The forced node first needs a fresh round trip on each stream that it counts, and records that clock. A voter whose `visibleThrough` has passed it keeps its disk.

The record is not agreed by a quorum, which would block the others whenever the forced node vanishes. Two windows remain, from reading. A voter that voted after that clock, but whose `visibleThrough` has not passed it, is still set aside;
a write is then lost if its other copy fails before the forced node gets it. And a voter that hears a peer throughout, without being heard, keeps its extra rows.

**Test.** `LateLossRecordTest`, for the second rule. The first was checked only with the tester's script.

**Cost** (reasoned). One round trip in a forced recovery.

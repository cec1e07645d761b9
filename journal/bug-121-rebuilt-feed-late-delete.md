# 121: the scan for rebuilt logs omitted a delete that was committed late

**Found by** the model tester who checked the fix of [K61](bug-61-cursor-after-rebuilds.md), of which it was a regression. A delete with an old version was committed after the cursor and purged at once. After new disks on all voters, caught-up passes lacked it.

**Cause.** The scan compared the cursor with the purge bound, which is a version, and not a time of commit.

**Fix.** Each page also compares it with the purge's reader clock.

**Test.** `PurgeTest.rowsReplaceNoLogForACursorBeforeTheReaderClock`.

**Cost** (reasoned). Rebuilt voters do not know when their rows were committed, so the first purge after the last rebuild [waits](bug-61-cursor-after-rebuilds.md).

# Bug 207: a destination that restarted in a copy filled its disk

**Found by** a model tester's reading, and then shown on real processes.

**How it showed.** A voter with a disk of 175 MiB had copied 106 MiB, and was restarted. It copied again until 7 MiB were left, and the move stalled.

**Cause.** The check of [bug 196](bug-196-move-fills-destination.md) subtracted the first copy, which only a compaction frees, and that needs space too. By reading, it also subtracted deleted rows.

**Fix.** A copy from the source needs all of its space. If that is missing, the member deletes its unfinished copy, once a donor has confirmed that it has not released the slots. A final copy of the current attempt stays, since a commit may count it; that member waits, and reports `move_missing_disk_bytes`.

**Test.** `DiskSpaceTest.repeatedCopyReplacesAnUnfinishedOneIfBothDoNotFit`.

**Cost.** Eight more bytes in the size request.

**Remainder.** The model tester of the fix showed that wait after a handoff had timed out, in 2 of 2 runs. The donor's size reply now names its committed attempt, and a final copy of an earlier one is deleted too, since no commit can count it.
A first version failed the same test: it tried the deletion only once, not once per attempt.

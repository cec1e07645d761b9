# Bug 201: the disk check required W copies in both shards of a handoff

**Found by** `./currant simulate`, as seed 8047875 of [bug 185](bug-185-failing-seeds.md).

**How it showed.** At 4 of 4, a destination voter reported its final copy, and was erased. It caught up from a peer that had not heard of `READABLE`, which was pending at another voter. The check then missed the moved rows on its disk.

**Cause.** The checker was wrong. The promise is that a write is on W disks, and all four of the source's had it. The source deletes nothing before W voters have voted for `READABLE`, which the erased one does only with a new complete copy.

**Fix.** Until the release, a destination voter whose disk was replaced while it held a final copy counts as lost. Every key is now also checked at each release, without that allowance.

**Test.** The seed's scenario in `RecordedScenarioTest`.

**Cost.** None.

# Bug 580: an old disk brought its rows back into a shard that was started empty

**Found by** reading, during the design of [generations](shard-generations.md).

**How it showed.** All voters were erased and started empty. One then restarted on its directory from before. All three then answered with 100 of 100 old rows.

**Cause.** The record of an empty start excluded no voter, so the disk passed for an old copy of the same shard.

**Fix.** The disk has another identity. It is set aside once W voters report the new one.

**Tests.** `testing/reproductions/old_disk_merges_into_emptied_shard.py`, which fails at e6180f52, and `GenerationTest.oldDisksOfAMinorityAreRebuilt`.

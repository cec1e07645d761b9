# Bug 196: a move that did not fit took its destination down

**Found by** the model tester of operator procedures.

**How it showed.** A shrink brought 100 MB to disks with 70 MiB free. All voters copied until 7 MiB were left. Ordinary writes took the rest, and reads of slots that never moved failed.

**Cause.** Each attempt at a snapshot reserved a third of the space that was then free, and kept its finished files. That suits one node's catch-up, but all members of a destination copy at once, and a part of a move is of no use.

**Fix.** The donor estimates the size of the requested slots, and a copy starts only if all of them fit beside the reserve. Otherwise the move waits in `COPYING`, where the source serves. `INFO` has `move_missing_disk_bytes`, and `cluster reshard` names the node.

**Test.** `DiskSpaceTest.copyOfMovedSlotsStartsOnlyIfAllOfThemFit`.

**Cost** (reasoned). The size request carries the slots. The estimate counts overwritten rows that are not compacted yet, so a move that would barely fit can wait for more space. A waiting move cannot be cancelled, and its source does not purge.

# Bug 197: `status --check` passed while a voter lacked moved rows

**Found by** the model tester of operator procedures. A shrink ended without one voter, whose disk was too small. The check passed, although the moved rows had only two copies.

**Cause.** Such a node serves, and forwards the reads of those slots. Nothing reported them.

**Fix.** `INFO` has `move_incomplete_slots`, and the check fails while a node has any. The node stays ready, since it answers every request. [Bug 151](bug-151-moved-rows-that-no-voter-has.md) covers the loss of the other two copies.

**Test.** `ClusterStatusCommandTest.servingNodeWithoutItsMovedRowsIsIncomplete`; `MissedMoveTest` reads the field.

**Cost.** None expected.

# Bug 191: the survivor of a forced replacement deleted its own rows

**Found by** the model tester of operator procedures.

**How it showed.** A voter was down while the cluster went from one shard to two and back. Its peers were then replaced with `--force`. It deleted 500 of its 1,000 rows, of which it had the last copy.

**Cause.** The fix of [bug 29](bug-29-forced-replacement-missed-move.md) keeps the rows of slots that the last control row shows as owned. Without any control row, each node assumed the slots that had never moved in its topology. For the new voters, that left out the slots that had left and returned. The earlier test began with a move, and so had a control row.

**Fix.** That initial state has the slots with which the shard was created, and so is equal on all members. A replica gets the completed moves before its first poll, so it never serves an initial slot that has left.

**Test.** `MissedMoveTest.forcedReplacementKeepsTheRowsOfASurvivorThatSawNoMove`.

**Cost.** None expected.

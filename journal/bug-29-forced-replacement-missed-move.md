# Bug 29: a forced replacement gives up a slot move

**Found by** the model tester of operator procedures.

**How it showed.** Two voters were replaced with `--force`, and the survivor had missed a reshard. After growing, `QUORUM` reads of the other shard's keys were stale. After shrinking, the moved slots never took a write again.

**Cause.** Control rows are writes, and the forced recovery lost them like any others. Nothing compared them with the topology.

**Fix.** The replica gets the topology's completed moves (`CompletedMoves`), and serves no slot whose control rows are behind them. The rows of a completed move were committed before the topology recorded it.
So a voter writes a control row without effect, and if the move is still missing once W voters have confirmed that, the rows are lost and not merely late. It then writes the outcome again (`MissedMoves`). Slots that the move brought open empty, unless they were already readable.

The first version also deleted the rows of a slot that had left and returned without the survivor. The model tester of this fix saw that by reading; `forcedReplacementKeepsTheRowsOfSlotsThatLeftAndReturned` covers it.
Merely keeping the rows did not pass that test: a new voter then counted as complete before it had fetched them. The attempt number now names the epoch whose copies are complete.

**Rejected.** Keeping a partial copy of the moved rows: only the survivor has it, so the voters would answer differently.

**Test.** `MissedMoveTest.forcedReplacementOpensTheSlotsOfAMissedMove` and `forcedReplacementReleasesTheSlotsOfAMissedMove`. The simulation now passes completed moves to every replica, so a repair of a voter that merely lags would lose rows there.

**Cost.** Reasoned: a voter that learns of a move's end from the topology first writes one more control row. The disk format is unchanged; an attempt number near 2^31 marks a lost move.

# Bug 208: a move's destination voters refused the only complete copy

**Found by** the model tester of the fix of [bug 199](bug-199-destination-keeps-lost-writes.md), which caused it.

**How it showed.** The source had a forced recovery at `PROPOSED`. One destination voter was powered off, and another lost its disk at `RELEASED`. Both then kept fetching from the third, which had every row, and the shard did not serve.

**Cause.** The source repeated its proposal with the old loss sequence, while the destination copied again under the new one. Such a copy counts as complete, but an incomplete voter accepted only the commit's sequence. It needed the rows to vote, and `OPEN` needed its vote.

**Fix.** A member that refused a peer's complete copy restarts its own incomplete one under the peer's sequence, and fetches again. Two related mistakes were found by reading:

- A refused complete copy no longer counts as evidence that `FORCERECOVERY` may give up the rows. `CopyFetcherTest` fails if it does.
- A complete copy from after a loss became incomplete at the opening if its attempt number was below the commit's. It now takes the commit's number.

**Tests.** `SourceLossTest.votersTakeAPeersCopyFromAfterTheLossForAnEarlierProposal` and `SlotCopiesTest.copyFromAfterALossStaysCompleteAtTheOpeningOfAHigherAttempt`. A first test only killed the absent voter, and passed without the fix: a complete disk votes without the rows.

**Cost** (reasoned). In this case the rows are transferred twice.

**Later.** The second fix of [bug 199](bug-199-destination-keeps-lost-writes.md) replaced this one: a copy now counts only for a commit of its own sequence.

# A bulk row replaced a later write of its session

## How it showed
Found by the model tester of the Java client. `writeRow(k)` followed by `set(k)` or `delete(k)` on one thread left the row, 40 of 40 times, without a fault.

## Cause
`WriteOrder` knows only single writes. A row waits in its batcher and in the node's bulk queue, and ordinary writes pass both. Nothing ordered a row after an earlier `set` either, or the rows of two writers.

## Fix
`KeySequencer` keeps a chain per key: a row, or a run of single writes, is sent once its predecessors can no longer get a version. Rows also inherit the fence of a slot's former owner.

Only the writer's thread repeats a refused row, and that thread may be the one that waits in `set`. So a refusal releases the key, and the row goes to the listener if a later write has started by the time of its retry.
Ordering in the router was rejected on paper, since it sees a row only after the batcher. Backfills lose in any order, so they delay no other kind of write.

## Test
`BulkRowOrderTest`; three of its cases fail at 9bc03b84. The tester's script passes.

## Cost
Reasoned: two hash table updates per row and per write, and a session's writes are submitted under a lock. A `set` behind a row waits for the bulk queue, and gets `UNAVAILABLE` if its deadline is shorter.

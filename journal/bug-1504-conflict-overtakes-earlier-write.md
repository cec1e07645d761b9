# Bug 1504: an update that got `CONFLICT` overtook its session's earlier write

**Found by** a model that tested the clients and connectors, on real processes.

**How it showed.** A session set a stock of 5, and then decremented it, while the region's voter was paused for 0.7 s. The decrement got "sold out", the set succeeded, and the stock ended at 5, in 20 of 20 trials.

**Cause.** The voter refused the set after its pause, and evaluated the decrement. The client sends a refused write again unless a later one of its key may have a version, and it took every error but `UNKNOWN` for a refusal.
`CONFLICT`, `WRONGTYPE` and an `ERR` such as "not an integer" change nothing either, but they are answers about the row, so they have a position in the key's order.

**Fix.** `ErrorCode.mayHaveReachedRow` decides in both places that repeat a refused write: `ShardRouter` for the Java client and forwarding nodes, and `KeyLane` for a connection. The earlier write then gets `UNAVAILABLE`, as it does behind a successful update.
In `KeyLane`, only the `ERR` of `MAXVERSION` had this gap, since a failed condition arrives there as a successful group.

A released Java client keeps the bug. A node cannot help it, because the repetition may go to another node, and looks like a new write. `testing/reproductions/earlier_client_update_overtakes_write.py` showed that in 9 of 10 trials with the jars of 0.3.0, and in none with those of this release.

**Cost.** In this race, the earlier write fails instead of applying out of order. That also happens behind an `ERR` that did not depend on the row.

**Test.** `ShardRouterTest.refusedWriteIsNotSentAgainAfterALaterUpdateWasEvaluated`.

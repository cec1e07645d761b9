# Bug 1502: a handoff reordered a session's bulk writes

**Found by** a model that tested the clients and connectors, on real processes.

**How it showed.** A session called `setAsync` twice for one key, both `withBulk(true)`, during `cluster reshard`. Both calls succeeded, and 5 to 19 of several thousand keys kept the first value.

**Cause.** The Java client relies on one connection to order two bulk writes. The node gave a tagged bulk write no `KeyLane`. The first write waited in the replica when the handoff began, and the second went straight to the `HandoffQueue`. The first was then refused, and queued behind the second.

**Options.** The client could send the second write only after the first has ended. That is one line, but it leaves released clients with the bug, and allows one write of a key per round trip.
Putting bulk writes into the lanes of the connection's other writes would make another session's ordinary write wait for a paced one.

**Fix.** Tagged `LOCAL` bulk writes have lanes of their own (`KeyOrder.localBulkWriteLanes`), which covers released clients too. Bulk writes of one lane run together, since the replica queues them in order.

**Wrong guess.** The first version forwarded a moved slot's bulk writes one at a time. At 200 writes/s of one key, 89 to 228 of 420 then failed at a deadline of 20 s. They now overlap on the link to the region's voter, which orders them by the same rule.

**Cost.** One lane for each key with a single bulk write in progress; not measured. The batches of `BulkWriter` and of imports take another path, and have one row of a key in flight.

**Test.** `BulkWriteOrderTest`, which fails at each of the three voters without the fix.

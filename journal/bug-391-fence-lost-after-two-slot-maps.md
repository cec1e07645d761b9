# Bug 391: the Java client lost a write fence after two slot-map changes

**Found by** the model tester of the clients, by reading. Shown against a scripted node only: a lost write also needs a coordinator whose clock lags.

**How it showed.** A write got `UNKNOWN`, and the slot map changed twice. The next write of its key carried `AFTER 0`. This held for single writes too.

**Cause.** Each slot map kept the fences of its own abandoned writes, and its successor inherited only those. Bulk rows in flight did not keep their map alive either.

**Fix.** `SlotRoutes` keeps one fence per slot, which all maps share.

**Tests.** `SlotMoveTest.writeFollowsAWriteThatWasAbandonedTwoSlotMapsEarlier` and `bulkRowFollowsARowThatWasInFlightDuringTwoSlotMapChanges`.

**Cost.** 128 KiB per client.

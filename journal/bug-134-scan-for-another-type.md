# Bug 134: `SCAN TYPE hash` always failed outside shard 0

**Found by** the model tester of the clients.

**How it showed.** Every node that does not store slot 0 replied `UNAVAILABLE`.

**Cause.** The fix of bug 27 sent every scan through the gate, also one that can match nothing. Its end cursor maps to slot 0, and is never forwarded.

**Fix.** Such a scan gets its empty page at once.

**Test.** `ScanOrderTest.scanForAnotherTypeIsEmptyAtEveryShard`.

**Cost.** None.

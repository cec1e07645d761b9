# Bug 2362: merged reads bypass the value window (fixed)

**Found by** a model that tested the merging of plain writes for [bug 1549](bug-1549-read-ends-update-group.md#plain-writes), which caused it. No release had it.

**How it showed.** Ten connections each sent 2 MB of commands: five `SET`s for each key, with 50 `GET`s of a 20 kB value between them. 23% of the replies were `BUSY`, against none with 0.3.0.

**Cause.** A `WriteRun` charged the memory of all its reads' values at once. Its limit of 1 MiB held for one key, but a connection has runs of many keys.

**Fix.** Such a read omits a value above 1 KiB, and fetches it from the write once the connection's value window admits it, as other reads do. The limit for each run is removed.
The tester's script then got no `BUSY` in 118,000 replies. On its two cores, 511 failed for pauses of the nodes and missed deadlines.

**Cost.** By reasoning, a value stays on the heap uncharged from its write's reply until its last read's. The connection's pipeline window bounds that.

**Test.** `WriteRunTest.valuesOfManyRunsWaitForTheValueWindow`, which fails without the fix.

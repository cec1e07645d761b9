# The testers' scripts for updates, hashes and expiry

The 18 scripts of bugs 903, 1540 to 1549 and 1584 ran once on commit 5fa788c7. Each had four cores for its nodes, its link emulator and its load, although six ask for eight. The machine's load average was about 60 on 32 cores.

| Bug | Scripts | Result |
|---|---|---|
| 903, 1541, 1544, 1547, 1548, 1549, 1584 | One each | Pass |
| 1540 | Three | Pass |
| 1546 | Two | Pass, but by their own wide limits. One pipeline of 150,000 `HSET`s took 62 s, with 297 `UNKNOWN` and 10,113 `BUSY`. Cold nodes failed 78% of 6,000 `INCR`/s, and 7% with `UNKNOWN`. |
| 1542 | Three | One passes. **Two failed:** up to 34 of 40 updates of wide hashes got `UNKNOWN`, and so did 675 of 900 updates of one hash. |
| 1543 | One | **Failed:** 6 of 400 commands of other clients were refused after a pause of the node, against a limit of 1%. |
| 1545 | Two | One passes. **The other did not start:** it loaded 406,025 of its 600,000 keys in the 30 s that it allows. |

The three failed scripts passed a second run of the same build, without any `UNKNOWN` or refusal after a pause. Their longest stall of the sequencer was then 110 ms in the burst of wide hashes, against 253 before.
So the failures probably came from the busy machine, which was not proven. They match the known issues [1540](bug-1540-update-replies-exhaust-heap.md#what-stays) and [1546](bug-1546-update-overload-gives-unknown.md#what-stays): a thread that stalls for over 50 ms turns `BUSY` into `UNKNOWN`.

Not run: the benchmarks at three times a shard's capacity with cores for each node, and a million keys with one deadline.

# Bug 1663: a reshard fails forwarded writes

**Found by** the model tester of the fixes of write order. **Open,** and not traced.

**How it showed.** Twelve connections to one node each sent a `SET` of one key every 15 ms, while the cluster shrank from two shards to one. Of about 7,000 writes, 67 to 174 got `UNKNOWN` or `UNAVAILABLE` in four runs, and 82 in one run of 0.3.0. None failed without the reshard.
The errors said "BEFORE has passed" or "a later write of the key was accepted". The one run that checked versions saw no reordering.

Six nodes shared three cores, so a lack of CPU time, as in [bug 72](bug-72-reshard-fails-requests.md), is not ruled out.

**Likely cause,** from the errors only. The first node forwards the write with a `BEFORE` that is shorter than the handoff. The source holds it through the handoff, and forwards it back with the same `BEFORE`, which has passed by then.

**Fix to try.** Hold the write at the first node while its slot is in a handoff, or repeat it there by the new slot map.

**Test.** None.

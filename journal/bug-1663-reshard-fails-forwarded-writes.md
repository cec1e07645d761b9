# Bug 1663: a reshard fails forwarded writes (fixed in part)

**Found by** the model tester of the fixes of write order.

**How it showed.** Twelve connections to one node each sent a `SET` of one key every 15 ms, while the cluster shrank from two shards to one. Of about 7,000 writes, 67 to 174 got `UNKNOWN` or `UNAVAILABLE` in four runs, and 82 in one run of 0.3.0. None failed without the reshard. Six nodes shared three cores.

**Cause.** The first node forwarded the write with a `BEFORE` of half its deadline. The source held it through a longer handoff, and forwarded it back with that `BEFORE`. The first node then tried another region, or failed the write because a later one had been accepted.
In virtual time, with round trips of 60, 120 and 120 ms, 263 of 3,000 writes failed so.

**Fix.** A plain write of a slot that the topology lists as moving gets its whole deadline as `BEFORE`. None of those 3,000 fail.

The first step of [bug 401](bug-401-map-reload-reorders-writes.md)'s fix made this worse for a while: each pipelined write then spent its own deadline in the handoff, and 838 of 10,085 failed on real processes. So a node forwards the writes of a moving slot one at a time per connection and key, and merges those that wait.

**What stays.** A write fails if the handoff and its own commit together take longer than its deadline, as at round trips of 140 ms, or with [too little CPU time](bug-72-reshard-fails-requests.md). With six cold nodes on four cores, `reproductions/reshard_fails_forwarded_writes.py` still failed 204 of 10,380 and 230 of 12,189 writes in the far region, none of them for its `BEFORE`. It was not run on idle cores.

**Cost.** By reasoning, if the target of such a write dies, `UNKNOWN` comes at the deadline instead of after half of it.

**Test.** `ForwardedWriteOrderTest.moveFailsNoForwardedWriteOfAHotKey`. Its expected failure shows what stays, at round trips of 200 ms.

# Bug 75: the promise check's shard never became idle

The `read-replicas` scenario with seed 8300 timed out in `end_idle_periods`, and so made no final reads and did not check durability. It repeated in two of two runs.

**Wrong guess.** `HeartbeatPolicy.isDegraded` was suspected. Logging showed it false on every node, with drained streams and no reads of keys. But requests kept waiting at the gate, as `CHANGES` and scans do.

**Fixed: the check's loads.** The feed reader and the mirror looked at the suspension only between passes. They now wait before each page, in the idle phase only. In one run since, the shard became idle and durability passed.
That run still failed deadlines, with 56 late replies, at a load average of 35 to 45 on 32 cores. The two that were read took 3.15 s, at the start of the load; the cause was not examined.
On 12 cores that ran nothing else, the same command passed every check, with 793,006 reads and at least 99.74% availability. Busy cores [stall the check's own clients](bug-76-late-replies-in-moves-purge.md).

**Fixed: a pass that never ended.** Both loads take each page from a random node, and the preceding phase writes a burst of rows. Of a cursor's position, only `sinceClock` is valid on every replica, so `ChangeReader`
starts again from there whenever the replica changes. If more than one page of rows precedes the next advance of that clock, a reader that keeps changing replicas makes no progress. No change is skipped, and a reader that stays with one node catches up.
That the failed runs were in this state is inferred; their pages were not logged.

`reproductions/feed_reader_that_changes_nodes_never_catches_up.py` shows it: 300 pages of 10 rows return 10 of 1,000 keys, and all 1,000 from one node.

The cursor now keeps the position in each replica's log until the range's pass ends. They follow the released encoding, so old cursors parse unchanged. Forwarding each page to the replica that the cursor names was rejected: `LOCAL` forbids it, and it adds a round trip.
`RebuiltLogChangesTest.passEndsAlthoughEachPageComesFromAnotherVoter` fails without the fix. The cost, by reasoning: 54 characters of cursor for each further replica, each of which returns the keys again.

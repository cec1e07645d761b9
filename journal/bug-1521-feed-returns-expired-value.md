# Bug 1521: the changes feed returned an expired value, and a caught-up pass lacked expiries

**Found by** a model that tested updates and expiry, on real processes.

**How it showed.** After `CGET` had returned nil, the same connection's `CHANGES` returned the value at a lower version. With 100,000 keys at one deadline, a caught-up pass that began 7 s later left 57,526 of them in the mirror.

**Cause.** A key expires before its tombstone is written. The feed returned stored rows unchanged, and found changes only in the log.

## Fix

A page now passes its overdue rows through the gate, as a scan does (`OverdueRowReads`).

The end of a pass is chosen only once every key that had expired at the pass's start has its tombstone. The node asks the index of deadlines, and first writes its buffered rows to it. A shard without an overdue deadline skips both steps.
Until then the pass has no end, and the cursor keeps its start time in the field of the end, above every clock. So the cursor's format is unchanged, and an earlier release reads it as a pass without an end.

| Option | Verdict, by reasoning |
|---|---|
| Omit an overdue row, since its tombstone follows | If the clocks step back, no tombstone follows, and the reader misses the write. |
| Wait for the keys that are overdue at each page | At 5,000 expiries a second, some always are. A pass would never end. |
| List the overdue keys as deletes on the last page | Needs a position in the index in the cursor, and a new format. It would end a pass sooner after a mass expiry. |
| Trust the sweeper's progress | Its queues are bounded and its rewrites can fail, so it proves nothing. |

**Cost.** While keys expire, a pass takes up to one update's latency longer, and after a mass expiry it lasts until the sweep ends. Its pages keep coming meanwhile.
If no tombstone is written for half of the request's deadline, as without a write quorum, the page gets `UNAVAILABLE`.

**What stays.** The index lacks the rows of a snapshot for some seconds after its import, so a pass at that node can miss their expiries; the next pass has them.
Keeping the pass open until the index is complete would fail the feed after every move, for as long as a third of a core needs to scan the moved rows. That was not built. `DeadlineIndexTest.knownIssueImportedRowIsNotOverdueUntilItIsIndexed` shows the gap.

**Tests.** `ExpiredRowPageTest` and `DeadlineIndexTest`.

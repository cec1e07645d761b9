# Bug 12: an import wrote a committed row again, over a later write

**Found by** a model tester of import and backup. The node of a running import was killed. A client read imported rows at another node and changed them; 145 of 1,500 changes
were undone, with exit code 0.

**Cause.** A row with an unknown outcome was sent again unless its key's version exceeded one bound: the highest version that the import had saved, in any shard, when
`UNKNOWN` was reported. That is 10 s after the send, and above every live write between. Bugs 13, 14, 15, 18 and 19 are other faults of the same comparison.

**Fix.** `import`, `--backfill`, `delete` and `restore` send rows in *segments*.

- A segment starts when all earlier rows are settled. It then fetches one bound per slot range, its shard's clock, and records the bounds in the checkpoint before its first send.
- It ends before a key that it already has, after 10 s, or after 2^20 rows. So a key's stamp is above its bound only if the segment's one row of that key, or another client, wrote it.
- A row that may have been sent waits until its attempt has expired (20 s). Its key is read by quorum, and the row is written only if the stamp is at most the bound.
  Values decide nothing.

| Option | Verdict |
| --- | --- |
| Only the bounds from the run's start | An earlier row of a repeated key passes for a live write, and a long import outlasts the tombstones. |
| New bounds without settling first, and earlier rows recognized by value | A live write that restores an earlier row's value is undone. |
| Backdate the resend | Breaks version order and purging. |
| Read as soon as the client reports `UNKNOWN` | The client waits for the expiry only of attempts with `BEFORE`, which it omits until it has a sample of the shard's clock. |
| Wait for every voter before a resend | An import could not finish with one dead node, which `TransferEndToEndTest` requires. |

These were rejected by reasoning, and not built.

**What remains.** The read and the resend are not atomic, and a leaderless store has no conditional write. A live write between them loses to the resend. The row had not
appeared before the read, so this is the order of any concurrent write. Only if an absent voter alone holds the first attempt, and returns within that
interval, can a client see the row, write its key, and still lose. To keep the interval short, each batch of 2,048 resends is confirmed before the next is read.
`reproductions/resend_races_with_live_write.py` writes a third of the reserved keys while they are settled: 435 and 394 of 21,200 writes lost to a resend, and 0 of 30,000 that preceded the run.
No change of the importer can close the interval. A version check at the coordinator would shrink it to the writes that are unacknowledged at the stamp. That is a new kind of write, and was not built.

**Tests.** `ImporterTest`: `keepsLiveWriteAlthoughLaterRowsGotHigherVersions`, `rerunKeepsLiveWriteThatEqualsAnEarlierRowOfItsKey` and
`rerunWritesNothingBeforeTheInterruptedAttemptsExpire`. The tester's case now undoes 0 of 1,414 changes. The promise check kills the import's node a second time,
since its first kill now falls into the wait.

**Cost.** By design, 20 s at each resumption and after each `UNKNOWN`, and an empty pipeline at each segment's end. The checkpoint has a new format. An old one has no
usable bound, and gets an error (`CheckpointFileTest.refusesTheCheckpointOfAnEarlierRelease`).

2 million rows of 16 + 50 bytes into one shard took 8.0, 7.6, 7.1 and 6.9 s, against 8.5 (cold nodes), 4.9, 5.4 and 4.9 s with the tool of 9bc03b84. The runs alternated on
a shared machine at a load average of 29 to 32. Segments, the digest of bug 20 and the header check of bug 39 were not timed apart.

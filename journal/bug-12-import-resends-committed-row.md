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

**Tests.** `ImporterTest`: `keepsLiveWriteAlthoughLaterRowsGotHigherVersions`, `rerunKeepsLiveWriteThatEqualsAnEarlierRowOfItsKey` and
`rerunWritesNothingBeforeTheInterruptedAttemptsExpire`. The tester's case now undoes 0 of 1,414 changes. The promise check kills the import's node a second time,
since its first kill now falls into the wait.

**Cost.** By design, 20 s at each resumption and after each `UNKNOWN`, and an empty pipeline at each segment's end. The checkpoint has a new format. An old one has no
usable bound, and gets an error (`CheckpointFileTest.refusesTheCheckpointOfAnEarlierRelease`).

2 million rows of 16 + 50 bytes into one shard took 8.0, 7.6, 7.1 and 6.9 s, against 8.5 (cold nodes), 4.9, 5.4 and 4.9 s with the tool of 9bc03b84. The runs alternated on
a shared machine at a load average of 29 to 32. Segments, the digest of bug 20 and the header check of bug 39 were not timed apart.

## The race between the read and the resend

After that fix, a write between the read and the resend still lost. `reproductions/resend_races_with_live_write.py` writes a third of the reserved keys while they are settled:
435 and 394 of 21,200 writes were replaced. The first verdict, that a leaderless store has no conditional write, was too broad: a resend need not win, it must only not replace.

**Fix.** A resend has `MAXVERSION`: its segment's bound, or the purge bound that the read returned. The coordinator stamps it, keeps it out of the log, and reads the key by quorum one second after
every coordinator has passed the stamp (`ConditionalWrites`). A write with a higher stamp wins anyway. One with a lower stamp and the default deadline has been acknowledged by then, or never will be.
After a refusal the importer reads the key again.

| Option | Verdict, by reasoning |
| --- | --- |
| Compare at the coordinator, and then stamp | Misses every write that is in flight in another region. |
| Stamp, and compare at once | The same for the lower stamps. `ConditionalWriteTest` shows it with a delay of 0. |
| The client reserves a version, reads, and writes with it | The same, and a client would answer for the uniqueness of versions. |
| A second range of low versions, as for backfills | Cannot replace an old value, and ends at the first purge. |
| Ask all N voters for their stamped writes | An import could not finish with one dead node. |

A held write commits late with an old stamp, as one does behind a slow disk. It is refused if a purge or a slot move has passed it. A patched simulation that sent a fifth of its single writes
this way passed 600 seeds.

**Tests.** `ConditionalWriteTest`, `ImporterTest.resendKeepsWriteThatFollowsTheReadOfItsKey` and `MigrationEndToEndTest.conditionalWriteReplacesNoVersionAboveItsMaximum`. The script now loses 0 of 26,000 writes.
With writers at every voter, none was lost either: of 29,820 beside an import on two shards, 28,170 beside a `delete` whose node was killed, and 13,830 beside a backfill with read replicas and cuts of 0.6 s.
Nor was any with a pause of 4 s, a reshard, two regions, or five regions and a killed voter.

**Cost.** A new option and a method of `BulkWriter`; the new tool cannot resend to older nodes. Resends go singly, take a second longer and need a second quorum read, but no longer wait for each other.
Settling 60,000 rows took 13 to 14 s after the wait of 20 s, on a shared machine.

**What remained,** until [key reservations](key-reservations.md) fixed it. A write that was stamped before the resend, has reached no voter of the read's quorum a second later, and is still acknowledged. That takes a longer deadline than the default and a fault
at its coordinator. The resend's coordinator cannot tell that voter from a dead one, so it would have to wait out the longest deadline, 60 s, which is also the limit of its own.
Such a write never follows a read of the imported row, since the check would find that row. `ConditionalWriteTest.lowerWriteThatTheCheckMissesIsNotAcknowledged` shows it with a slow disk, and fails at e6180f52.

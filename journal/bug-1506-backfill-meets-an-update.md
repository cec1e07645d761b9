# Bug 1506: a backfill revived keys and lost fields after atomic updates

**Found by** a model tester of the operator's tools, on real processes without a fault.

**Symptom.** During a migration, the application sent `GETDEL`, `DELIFEQ`, `HDEL` or `EXPIRE 0` for a key that was not backfilled yet. The backfill then created the key, so a redeemed coupon was valid again. After `HINCRBY`, the row lost instead, and 3,754 of 60,000 hashes lacked their other fields. Both exited with 0.

**Cause.** An update that changes nothing stored nothing, so the row had nothing to lose to. One that did change the key counted as a write of the whole key.

## Options

The right result of such an update depends on a value that the cluster does not have yet, so the choice was where to report the error. All verdicts are by reasoning.

| Option | Verdict |
| --- | --- |
| Refuse updates of never-written keys while `purge_tombstones=false` | Has no race. But `INCR` of a new key would fail until the setting is removed, after the reads have switched. A backfill also works without the setting. |
| Keep the updates in the row, and replay them on the backfilled value | Unbounded, and their replies were already given. |
| A tombstone only for `GETDEL` and a past `EXPIRE` | Leaves `DELIFEQ`, `HDEL`, `SET XX` and a future `EXPIRE`. |
| **A tombstone for every skipped update, and a check after the backfill** | Chosen. |

## Fix

While a shard has never purged, an update that finds a never-written key and is skipped gets a result (`BatchEvaluator.requiresTombstone`). That is a rewrite, so a plain import and `MAXVERSION` do not take it for a write. An update that gets an error needs none, since the application must resend the key anyway.

`BackfillCheck` keeps a digest of each row on the local disk, and reads all keys at the end. It lists a key that differs from its row, unless its [blind write](bug-1501-import-takes-update-for-a-write.md) is a live one or this job's row. It also finds a corrected dump that lost to an update of the first dump's row.
It cannot tell `GETDEL` from `HDEL`, so it lists a key that is rightly missing too.

**Cost.** The first skipped update of a never-written key takes as long as an applied one, and leaves a tombstone, until the shard's first purge. A backfill waits 1 s, reads every key once, and needs 25 bytes and the key per row in `--checkpoint-dir`.
Three successive backfills of 500,000 rows into one node took 12.0, 18.1 and 18.5 s, against 5.0, 4.7 and 4.9 s with 0.3.0. The node and the tool shared 4 cores, the tool had only the first JIT tier, and the builds did not alternate. The check reads one batch of 250 keys at a time; several in flight were not tried.

**What stays.** Backfills are exempt from reservations, so an update can be evaluated just before the row arrives, and commit after it. The check's wait covers that within the default deadline. An update that a fault delays for longer shows only in the migration's comparison.

A backfill without the check lost such rows without a message. Since [the fix of 1682](bug-1682-backfill-confirms-a-lost-row.md), the node reports them, and the tombstone needs feature level 3.

**Tests.** `AttributesEndToEndTest.backfillNamesTheKeysThatUpdatesFoundMissing`, `UpdatedKeyTest.backfillReportsOnlyTheRowsThatLostToAnUpdate`.

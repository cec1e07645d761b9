# Bug 14: a resumed import revived a key whose delete was purged

**Found** in this journal, and shown on real processes by a model tester: a row was imported, deleted by a client and purged, and the resumed import wrote it again.

**Cause.** A key that reported a purge bound counted as never written.

**Fix.** Under [the rule of bug 12](bug-12-import-resends-committed-row.md), a purge bound up to the segment's bound hides no later delete, and the row is written. Above it, a row that was never
written and one that was deleted leave the same state. The run stops with an error that names the key, and keeps its checkpoint. `--purged-keys` lets the operator
decide, since the only other way on would be `--restart`, which overwrites everything. `delete` needs no decision, and a backfill is refused by the shard.

A run whose attempts were all refused records that nothing was sent, and so resumes without the error.

Skipping such rows silently would drop up to 100,000 that were never sent. A checkpoint before every send would shrink that set, but not empty it.

No rerun can finish by itself. Kill the importer while a row is in flight. In one history the row is lost, and in the other it commits and a client deletes it. After the purge, the cluster and the checkpoint are the same
in both, yet the first needs the row and the second forbids it. Only keeping all tombstones until the rerun would tell them apart, and an abandoned import would then end purging.
The tester's script kills the importer at such a moment and expects exit code 0. `reproductions/resume_revives_purged_delete.py` also accepts the error.

**Test.** `ImporterTest.rerunStopsIfAPurgeMayHideALaterDelete`.

**Cost.** An import of new keys that is resumed after `tombstone_retention_s`, in a cluster with deletes, needs that decision (reasoned).

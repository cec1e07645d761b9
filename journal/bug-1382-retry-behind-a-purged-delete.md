# Bug 1382: an update applied twice behind a purged delete

**Found by** seed 50026104 at 4cd235c6, as `UPDATE_VALUE`: 1 of about 26,000 seeds.

**How it showed.** An update was applied, and a cut link lost its reply. Another client deleted the key, and the tombstone was purged. The update's retry reached another sequencer, which applied it again.

**When.** The purge must pass the delete before the retry is evaluated, so `tombstone_retention_s` must be shorter than the update's deadline. Its default is an hour, and its minimum a second.

**Cause.** A retry follows the receipts back from the key's row, and counts as not applied if it arrives at a version below its first attempt. A purged key has the version 0.

**Wrong guess.** The trace seemed to show a sequencer that had missed four committed rows. The version that reads returned in between was a purge bound.

**Fix.** The chain continues at the purge bound if the key has no value, also in the receipt of a result on such a key. The retry gets `UNKNOWN`, as it does behind any plain write. No format changes.

**Cost.** Reasoned: the retry of an update of a missing key gets `UNKNOWN` once its first attempt is older than the purge bound.

**Test.** `AtomicUpdateTest.retryBehindAPurgedDeleteIsUnknownAndAppliesNothing`; both cases failed before the fix.

# Bug 206: a nearly full source did not free the moved rows

**Found by** a model tester's reading, and then shown on real processes.

**How it showed.** A source with 236 MiB of rows and 70 MiB free gave up half of its slots. Its rows kept their size after 482 MiB were freed beside them, and shrank to 116 MiB only at a restart.

**Cause.** `CompactionLimiter` aborted the compaction of the released slots, and `ManifestStore` ignored that.

**Fix.** It repeats the compaction, under the limiter's backoff. That still needs room for the kept rows of the files that it rewrites.

**Test.** `CompactionLimiterTest.abortedCompactionOfReleasedSlotsIsRepeated`.

**Cost** (reasoned). While the room is missing, each aborted attempt suspends the other compactions for up to a minute.

# Bug 725: the changes feed returned job records after a shrink

Found by a model, on real processes, in the unreleased [job records](import-job-records.md). **Fixed.**

The feed has two sources: the log, and a scan of the rows when no log covers the cursor, as after a shard was removed. Only the first left out the reserved keys. `MovedChanges` now does too.

**Test.** `feed_returns_job_records.py`.

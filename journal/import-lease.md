# Two runs of one import

**Found by** a model, by reading.

**Symptom.** A rerun takes a job over if its checkpoint has not changed for 20 s. If the first run was only suspended, it went on afterwards, and its rows replaced what applications had written since the rerun. With `SIGSTOP` on real processes, 0.3.0 did that in one run of one; this build stopped, and replaced none of 3,000 keys. Its checkpoints could also replace the rerun's.

**Cause.** Nothing told a run that it had lost the job.

## Options

| Option | Verdict, by reasoning |
| --- | --- |
| Write checkpoints with a compare-and-set | Stops the old run at its next checkpoint, but it first sends the rows in its window. |
| Also check the checkpoint's age before each row | Misses the rows that wait in the client, and its retries. |
| Send every row with `MAXVERSION` | Needs a quorum read for each. |
| **A compare-and-set, and a lease that bounds each attempt's deadline** | Chosen. |

## Fix

- `CheckpointRow` writes with `IFVERSION`, and each value has an id of its own. After an error it reads the row: its own value means success, the previous one a retry, and any other that the job is lost.
- A stored checkpoint is a lease of 20 s from before its first attempt. `BulkWriter.setLease` ends every request's deadline within it, and so its `BEFORE`. The writer renews a lease that is 5 s old before it sends or repeats a row.
- A rerun reads the checkpoint, waits 20 s, and then writes it. If that succeeds, the old run's lease and all its attempts have ended. So the wait is no longer than before.

Feature level 1 has no updates. At that level, a read and a plain write replace the compare-and-set, and leave a window between them.

A model tester then found a remainder (1684). A new run whose first compare-and-set failed stored its empty checkpoint again, over another run's progress, and replaced 50 of 50 later writes. It now resumes that checkpoint, unless it has `--restart`.

**Cost.** A checkpoint is an update instead of a write, and each run starts with one more. A row's deadline is 15 to 20 s instead of 20. `--restart` now stops a live run, where it was refused before.

**What stays.** If the whole machine is suspended, the client's clock may stop too. The lease also counts the wall clock, but a request that already has its deadline keeps it.

**Tests.** `ImportJobTest.suspendedRunSendsNoRowAfterAnotherHasTakenOver`, `BulkWriterTest.sendsARowOnlyWithADeadlineWithinItsLease`.

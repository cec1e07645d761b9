# A rerun after an end that the operator did not see

**Found by** a model, by reading; [721](bug-721-failed-producer-ends-import-job.md) has the pipe's part. **Open.**

A rerun starts at the first row, and so replaces later writes, in three cases:

1. The tool was killed after it had deleted its record, and before it exited.
2. A pipe's producer died after a complete row.
3. The rerun's pipe starts with another key.

## Why no record can fix it

The plan was to keep a finished job's digest and row count for a day, and to resume behind them. It was not built. In each case, the cluster and the tool's input are identical to those of a use that must start at the first row:

| Case | The same input, meant differently |
| --- | --- |
| 1 | The run exited, and the operator loads the same file again to reset its keys. Whatever the tool's last action is, a kill can follow it. |
| 2 | The first feed was complete, and the next one has more rows at its end. Each row of that is an ordinary write. |
| 3 | Another feed. |

So a fix turns those imports into silent no-ops, or needs a job name from the operator. The latter is a new option, and the way to go if this is met in practice.

**Test.** `ImportJobTest.expectedFailureRerunOfAPipeThatLookedCompleteReplacesALaterWrite`.

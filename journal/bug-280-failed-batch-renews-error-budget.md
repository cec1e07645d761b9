# Bug 280: a batch past the reply limit renewed the error budget

**Found by** a model tester, by reading. Shown on a node in the test's process, but not taken as far as a window with too many stale reads.

**How it showed.** A `CMGET` failed at 32 MiB, and 2,048 of its discarded answers advanced the window.

**Cause.** [Bug 104](bug-104-internal-reads-renew-error-budget.md) assumed that each item of a `CMGET` reaches the client.

**Fix.** `DeferredAnswers` counts a batch's answers once its reply is complete and has no failed item. `INFO` shows the count as `audit_counted_reads`.

**Test.** `BatchErrorBudgetTest`.

**Cost.** By reasoning, a few more instructions per item, and one allocation per batch that waits.

**Remainders.** The model tester of the fix showed that 40 failed forwarded `MGET`s of 1 MB values counted 1,024 answers at their owner, which took a `MAXVALUE` of 1 MiB for none.
Now no read with `MAXVALUE` counts. A waiting read also counted after its connection had closed. Both have a case in the test, which failed before.
An owner cannot know whether a forwarder's client receives even a single answer, and it counted those for clients that had left. So a forwarder now always sends `MAXVALUE`, and no forwarded read counts.
By reasoning, a node that gets only forwarded reads never regains a spent share, and its reads wait for watermarks.

# Bug 403: batches whose replies left late renewed the error budget

**Found by** the model tester of recorded histories.

**How it showed.** Under `ack_hold=off`, 240 batches of 10,000 keys waited for up to 56 s behind their connections' writes. Of 90,205 reads that were sent after them, 124 were stale, where 100 are allowed. The control had 29.

**Cause.** A command's answers count when its reply leaves. They then moved stale reads out of the window, although they had been sent before those.

**Fix.** A command that waited counts its answers only if the node has found no stale estimate since the command began.

The model tester of the clients then let batches wait unparsed, under backpressure: 115 to 150 reads were stale. Such a command now compares with the count from before the backpressure.
A first attempt took a short socket read for the end of the delayed input, and still gave 129. The client's send buffer presumably held more. It now ends a second after the last backlog, which gave 28 in one run.

**A reopening of the replica** still hid stale reads, in two ways. A parsed batch went on asking the old replica for its count, and an unparsed one compared the old replica's 0 with the new one's 0.
`BatchErrorBudgetTest.batchFromBeforeAReopeningRenewsNoErrorBudget` showed both: 512 answers were counted instead of none. The count now carries the number of the replica's incarnation in its high bits, so no command that has waited across a reopening renews anything.

**Test.** `DeferredAnswersTest` covers the rule, and `BatchErrorBudgetTest.waitingBatchRenewsErrorBudgetOnlyWithoutANewStaleEstimate` its use in a node, with an injected stale estimate. The tester's script, which depends on timing, had 28 stale reads in one run with the fix.

**Cost.** By reasoning, a spent share returns later while many reads wait and estimates still fail. After a stale estimate, a connection that has a backlog in every second renews nothing.

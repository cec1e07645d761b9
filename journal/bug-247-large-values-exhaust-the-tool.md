# Bug 247: large stored values exhausted the heap of `import` and `delete`

**Found by** the model tester of the operator's tools.

**How it showed.** With 2,100 values of 1 MB and a file of small rows, `import --compare-only` ran out of heap, and a resumed `delete` got `DEADLINE` at every attempt.

**Cause.** A batch of 2,048 keys was split until its replies fitted, but all values were kept.

**Fix.** The tools read 250 keys at a time, or fewer after `DEADLINE` or `BUSY`. They keep only each key's version and the result of the comparison.

**Cost,** by reasoning. Eight times as many round trips to compare rows, or to settle them after an interruption.

**Test.** `RowComparisonTest.readsNoMoreKeysAtOnceThanFitIntoABatchAtTheLargestValueSize`. Its `BUSY` case fails if only `DEADLINE` splits a batch.

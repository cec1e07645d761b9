# Bug 41: `--compare-only` reported the earlier rows of a repeated key

**Found by** a model tester of import and backup. A file with one key in two rows, 33,000 apart, differed from the cluster right after its import.

**Cause.** Earlier rows were dropped only within a batch of 32,768.

**Fix.** From the first difference on, each row's outcome goes to the hash partitions that already find repeated keys (`KeyPartitions`). Only each key's last outcome counts.
A map of the differences would not fit in the heap when 400 million rows are missing, and a pipe cannot be read twice.

**Test.** `RowComparisonTest`.

**Cost.** Differences are printed at the end, and in the file's order only up to 100,000. The checkpoint directory needs 20 bytes and the key for each row (reasoned).

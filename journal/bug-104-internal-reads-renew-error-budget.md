# Reads that no client saw renewed the error budget

## How it showed
Found by the model tester of recorded histories. With 410,000 keys deleted by `DEL` between write bursts, one node exceeded its share of stale reads in a window.

## Cause
A stale estimate leaves the budget after 200,000 to 400,000 answers. The reads by which `DEL` counts keys were among them. By reading, so were the answers of an `MGET` that one key fails, and both reads of a forwarded large value.

## Fix
None of these three kinds counts any more (`renewsErrorBudget`). Counting too few answers is always safe. A hedged read still counts at both nodes, but each is in the client's window.

## Test
`EstimateAuditTest.onlyReadsOfClientsMoveStaleEstimatesOutOfTheWindow`. It fails without the check in `ReadScorer`. In the tester's script, twelve rounds spend 33 stale reads of 33; before, three spent 53.

## Cost
Reasoned: a node that gets only `MGET`s of several keys, or pipelined forwarded reads, never regains a spent share, and its reads wait for watermarks.

# A cancelled write stored a value that nobody wrote

## How it showed
Found by the model tester of the Java client. `setAsync` was cancelled and its array reused; 245 of 599 stored values were a mixture.

## Cause
As in [bug 21](bug-21-reused-keys-corrupt-near-cache.md): the encoder read the array after the check for cancellation.

## Fix
Writes and deletes copy their arrays before they return. A `BulkWriter` still keeps its arrays, as documented; its rows cannot be cancelled.

## Test
`CancellationTest.callsDoNotReadTheCallersArraysAfterTheyReturn` fails at 9bc03b84. The tester's script passes.

## Cost
Reasoned: one more copy of each key and value, also for a call that the client then refuses.

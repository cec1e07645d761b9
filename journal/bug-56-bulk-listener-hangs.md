# A bulk listener that wrote rows hung

## How it showed
Found by the model tester of the Java client. After a node was killed, a listener that called `writeRow` for each failed row never returned, not even after `close()`.

## Cause
The listener ran while the other rows of the failed request still filled the window, and only the frame below it could release them.

## Fix
All rows of a request leave the window first. Failures wait in a queue that only the outermost call reports, so the listener does not recurse, and `getFirstUnfinishedRowIndex` includes that queue.
With that alone, such a listener would loop forever on a closed client, so adding a row from the listener then throws.

## Test
`BulkListenerTest` fails at 9bc03b84. The tester's script passes.

## Cost
`flushRows` within the listener returns before the remaining failures are reported.

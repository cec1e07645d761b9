# A cancelled write hid an abandoned one from the fence

## How it showed
Found by the model tester of the Java client. Write 1 lost its connection and arrived late, write 2 was cancelled unsent, and write 3 was acknowledged. Write 1 won 10 of 10 times.

## Cause
`RequestSender` dropped write 2 from its queue and left its `attemptMask` set. `WriteOrder` took it to be on the node's new connection, and so looked no further back.

## Fix
A skipped write loses its attempt, and ends at its next timer. The same reading showed that the reply to a cancelled write was discarded with its token, so that only clocks ordered the next write at another node. It is now decoded.

## Test
`CancellationTest.cancelledUnsentWriteDoesNotHideAnAbandonedOne` and `sessionGetsTheTokenOfACancelledWrite` fail at 9bc03b84. The tester's script passes.

## Cost
None known.

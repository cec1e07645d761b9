# A suspended forwarder's requests failed for 5 to 10 s

Found by the model tester for the gate and clocks. After a 2 s suspend of a node, every request that it forwarded got `DEADLINE` or `UNAVAILABLE`.

## Cause
The target measures queueing as a request's delay above the lowest delay of the last 5 to 10 s. It took the time that the sender's clock had lost for queueing.

## Fix
A sender sends `HEALTH` only after the reply to the last one, so a request behind the second was sent after the first arrived. That bounds the queueing
without any clock of the sender (`ClientClockBaseline.measureMaxQueuedNanos`). It also helps a Java client on a suspended machine.

Another program might pipeline `HEALTH`. So the bound applies only to reads, and to writes with `BEFORE`, which cannot be stamped late anyway.

The requests before the second probe still fail with an explicit error: one or two on an idle link, and those of a few milliseconds on a busy one.
Until then the target cannot tell them from late ones.

## Test
`StoppedClockForwardingTest.probesShowThatTheSendersClockStopped`

## Cost
None known.

# A forwarded request lost its client's clock

Found by the model tester for the gate and clocks. Both nodes of a region were suspended for 3 s with their clocks. A running client sent `CLOCK` to c1
for keys of c0, and got stale reads at confidence 1 and acknowledged writes that lost to earlier ones, each in 7 of 10 trials.

## Cause
The forwarding link sent its own clock as `CLOCK`, and that had stopped together with the target's.

## Fix
| option | verdict |
| --- | --- |
| Forward the time that the forwarder thinks it lost | The forwarder's own shard confirms its clock, which says nothing about the target's. A forwarder that does not serve has no figure. Not built. |
| Add the clients' evidence to the link's clock | One client could delay the requests of all. Not built. |
| **Forward the client's clock with an id, as `ORIGINCLOCK`** | The target tracks it like a connection's own, and charges the larger loss of the two clocks. |

`RemoteCalls.sendCommand` adds it, so scans and a second hop after a slot move carry it too. Each I/O thread keeps the 32,768 most recent clocks.

## Test
`StoppedClockForwardingTest.forwardedReadAsksAPeerAfterBothNodesLostTime`

## Cost
Reasoned, not measured: the first requests that a connection with `CLOCK` has forwarded to a node wait for a round trip between regions, as they do on a
direct connection. The Java client routes by itself, and stock clients send no `CLOCK`. A node of an earlier release refuses the option.

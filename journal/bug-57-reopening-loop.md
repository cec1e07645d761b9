# A node reopened its replica again and again

Found by the model tester for the gate and clocks. With two regions, a node that had once started with its wall clock an hour ahead reopened up to 16 times at each later start.
Meanwhile the shard took no write.

## Cause
An incarnation comes from the wall clock, so the peer knew a higher one. A recovering replica then takes a still higher one, but a voting replica must stop.
At W = N a replica with a complete disk needs no peer's entries, so it voted after its first flush, usually before the peer's first packet.

## Fix
A replica votes only once W-1 peers have addressed its incarnation. It could not serve without them before either. Keeping the learned incarnation across the
reopening was the alternative, and would still have cost one reopening per start.

## Test
`VersionClockTest.nodeThatOnceStartedWithItsClockAheadOpensOnlyOnce`

## Cost
Reasoned: at W = N, up to one more round trip before a start is complete.

# An idle forwarding link reordered the writes of one key

## How it showed
Found by the model tester of clients. A client that was paused through a reshard wrote each key twice through the former owner. Both writes were acknowledged, and the first won for 141 of 300 keys.

## Cause
The link's clock sample was outdated, so the first writes carried a `BEFORE` that had passed. The forwarder sent them again, behind later writes. By reading, a later write could also pass one whose connection had failed.

## Fix
An ordered write is not sent again once another of its key has started, and gets `UNAVAILABLE` while an abandoned one of its key can still be stamped. To avoid the refusals, it waits for a probe reply if the last is over 10 s old.

## Test
`ForwarderTest.expiredOrderedWriteIsNotSentAgainAfterALaterOneOfItsKey` and `orderedWriteDoesNotOvertakeAnAbandonedOneOfItsKey`. Both fail without their check. The tester's script lost no write in five runs; 176, 298 and three times all 300 pairs were acknowledged.
The two failures that were examined were `UNAVAILABLE` for a first write whose `BEFORE` had passed.

A proxy later reset a forwarding link between real nodes, and delivered the lost `CSET` 50 to 500 ms late, or after the next one was acknowledged. In all 24 tries it got `UNKNOWN` and the later write won: pipelined, on the same connection, or through another node.

## Cost
Reasoned: one local round trip on an idle link. After a lost connection, a key's ordered writes through that node fail until the lost write's deadline.

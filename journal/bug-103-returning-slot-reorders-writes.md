# A forwarded write was overtaken when its slot moved back

## How it showed
Found by the model tester of clients. During a client's DNS outage, the cluster grew and shrank. Of two acknowledged writes, the first won for 29 keys.

## Cause
The node forwarded write 1, became the slot's owner again, and stamped write 2 before write 1 came back. The outage only kept the client on the old slot map: it fetched no topology without a successful lookup.

## Fix
`HandoffQueue` counts each connection's forwarded writes by slot. A later write for which the slot has another owner waits until they have ended. The count is per connection, or the returning write would wait for itself.
The client likewise waits for its earlier writes if a slot has moved away and back, and fetches the topology from a known address when a lookup fails.

## Test
`HandoffQueueTest.writeOfAReturnedSlotWaitsForTheForwardedWritesOfItsConnection` and `TopologyFetcherTest`. Both fail without their change. The tester's script passes, but with the lookup fixed it may no longer reach the node's part.

## Cost
Reasoned: a hash table entry per forwarded slot and connection.

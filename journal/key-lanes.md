# One owner for the order of a key's writes

**Problem.** Three classes of the server decided whether a write might start. `KeyLane` let untagged writes overlap if the local replica had them. `HandoffQueue` counted each slot's writes at the replica, and each connection's forwarded ones. `Dispatcher` kept an `overlapping` flag, and remembered a slow disk by the text of its refusal. Bugs [2](bug-02-handoff-reorders-writes.md), 103 and 250 each added one of these mechanisms, and each was the same mistake: two writes of a key took different ways.

**Decision.** One rule, in `KeyLane`, for untagged commands and for tagged `LOCAL` writes:

1. A write joins the running ones only if it takes the same route, and that route keeps the order.
2. A refused write returns to its place in the lane. It starts again once none runs, unless a later one may have a version.

`WriteRouter` only names the route: the local replica, another shard, or waiting for a handoff. `HandoffQueue` shrank from 239 lines to a list that is polled. `Dispatcher`, 548 lines before, became `LocalShard`, `ReadRouter` and `WriteRouter`.

| option | verdict |
| --- | --- |
| A facade over the three mechanisms | It would name one owner and keep three rules. |
| The `WriteOrder` that the client and the forwarder share | It orders writes only. A lane also orders reads among them, and merges waiting `SET`s. |
| Lanes by slot, as `HandoffQueue` counted | Nothing promises an order between keys, and one slow key would hold up its slot. |

**Gain.** Overlapping writes that the replica refuses can now be forwarded, which was the open remainder of bug 250.

**Wrong first version,** found by reading. Every refusal went back through the lane. A forwarding link carries many clients' `LOCAL` writes of a hot key, so one expired write would have stopped them all for a write's latency. A `LOCAL` write that can go nowhere else now fails at once.

**Cost,** by reasoning: a map entry and a lane for each tagged `LOCAL` write. Untagged writes that meet a handoff are forwarded one at a time, as all other untagged writes are.

# A slot handoff reordered the writes of one key

## How it showed
Found by the model tester of the Java client. Under a write backlog and a reshard, two `setAsync` calls of one key were both acknowledged, and the first won for 49 keys.

## Cause
The replica refuses a write of a moved slot only when it leaves `WriteAdmission`. A later write went straight to `HandoffQueue`, and was forwarded at the release, before that refusal.

## Fix
`HandoffQueue` counts each slot's writes at the replica. A write whose sender relies on order is forwarded or repeated only once that count is zero. Reading showed a second case:
the replica refuses one write and stamps the next, and the queue then repeats the first. That write now gets `UNAVAILABLE`.

Two simpler designs were rejected on paper. Failing every refused write makes a move without faults fail requests. Waiting at the head of the one queue lets a slot delay all others.
[Bug 102](bug-102-idle-link-reorders-writes.md) and [bug 103](bug-103-returning-slot-reorders-writes.md) are the same mistake after the write is forwarded.

## Test
`HandoffQueueTest`. The tester's script passes. The test fails with the wait disabled.

## Cost
Reasoned: a deferred write also waits for the earlier writes of its slot, and each I/O thread has 64 KiB of counters.

**A bug in the first version.** Its model tester kept a slot's ordered writes blocked for as long as plain writes overlapped there, since those kept the count above zero. They now wait behind the blocked writes (`unorderedWritesDoNotKeepASlotBlocked`).

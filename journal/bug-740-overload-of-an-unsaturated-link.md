# Bug 740: a saturated link lost goodput, and a sudden overload times writes out

**Found by** a model that reviewed the changed tests. **Fixed**, the last part by [pacing](write-pacing.md). All figures are from `MemoryShard`, with round trips of 40 ms, values of 100 bytes, and replicas that take 8 packets per millisecond.

## Goodput

With 8,000 writes in flight, due times lowered the goodput from 46,000 to 29,000 writes/s. `WriteOverloadTest` compared a run only with its own peak, and so passed. It now has an absolute floor.

The hold report preceded the segments of each heartbeat, and so took a packet of its own before a full segment. It now goes ahead only if a hold has grown, which gives 40,000 to 45,000 writes/s.
Each vote is also 8 bytes longer than before. Why that packet cost more with due times than without was not found.

With a deadline of 300 ms, goodput under overload then stayed at 24,000 writes/s. Queued writes were refused together, came back together, and left the link idle while they waited for their round trip.
For 250 ms after a refusal, admission now refuses a write on arrival if the writes ahead of it would use up its time. That gives 40,000.

## What remained

If the overload begins while the link is not saturated, `Pacer` still has its initial rate, about three times the receiver's capacity. The first burst then queues for longer than a short deadline.

| From 4,000 to 40,000 writes in flight, with a deadline of 300 ms | Writes/s | `UNKNOWN` | `UNAVAILABLE` |
| --- | --- | --- | --- |
| Without the report's packet | 19,000 | 38,541 | 17,222 |
| That, and the refusal on arrival | 17,600 | 88,515 | 18,107 |
| Without the packet, and an overloaded link follows its measured delivery rate | 11,400 | 31,866 | 17,222 |
| **All three** | 30,800 | 57,075 | 17,557 |

With the default deadline of 1 s, no write gets `UNKNOWN`, but 80 writes of another coordinator got `BUSY`. A limit on the bytes in flight that follows the delivery rate from the start was not tried.

**Test.** `WriteOverloadTest.suddenOverloadRefusesWritesWithAShortDeadline`.

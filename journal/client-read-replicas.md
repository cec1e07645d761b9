# Reading from two copies

## Problem

A second copy helps only if the client reaches it within a few milliseconds of a stall. The measurements without a store also showed that packets are what a client machine runs out of:
hedging without a budget made p99 worse.

## Spreading

| option | verdict, by reasoning |
| --- | --- |
| Each read to a random copy, or by key | Both connections send in every interval: up to twice the packets. |
| Each client stays with one copy | No extra packet, but a single client leaves one copy idle. Chosen with a near cache, whose rows are renewed by one connection. |
| **Turns of 250 ms** | No extra packet. Chosen without a near cache. |

Turns of 50 ms were the first plan. But after each change the new copy can be a heartbeat behind on a sale key, and those reads must be repeated, so turns are rare instead.

A too-old answer first goes to the other copy and is then polled for 20 ms. Repeating it at once with the whole token, as without read replicas, would wait one link delay.

## The unused copy

A node answers a connection by quorum until it has confirmed that connection's clock. A copy that got no read before a fault would thus be slow exactly when it is needed.
Ten duplicate reads a second confirm the clock and measure the copy's latency.

## The budget

The old budget counts requests, in bursts of 20, which one 5 ms stall exhausts on a busy shard. The local budget counts milliseconds in which a hedge is sent.
A hedged or failed read counts as 10 ms for its first copy, so a copy that stays slow loses the reads before the burst is spent, and one that only fails fast never gets them.

## Reads that failed beside a healthy copy

In [the rehearsal](scale-rehearsal.md), 4,954 reads missed their deadline at a voter that the client still called serving. The suspicion was that a read which is denied a hedge never gets another.
The first test, with one copy that stalls some keys, passed on the old code: any timer or false suspicion routes a read again, to whichever copy is preferred by then.
Reads fail only while the faulty copy stays preferred, because it answers probes and most reads. `LocalCopiesTest` now builds that, and the old code fails it with the rehearsal's message. There were three holes:

| Hole | Change |
| --- | --- |
| A denied hedge was final. | The read joins the next packet that the budget allows, if the other copy is timely. After a quarter of its deadline it is hedged regardless. |
| A cache miss that had waited for another request of its key got no hedge timer at all. These are mostly reads of a sale key. | The timer starts with the first attempt. |
| `BUSY` from one copy used the budget for other regions, and then failed the read. | It goes to the other copy, also while that one is suspected. |

Whether the rehearsal's voter behaved like that is not known; its machine is gone. The seeds do not run this routing, and the promise check has no node that stalls only some reads.

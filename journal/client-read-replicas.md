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

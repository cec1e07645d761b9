# Parity instead of a third copy

## Problem

While a voter is down or slow, every stall of another stream stops its receiver's reads for a round trip. On 32 idle cores at 1% loss, a read replica logged each period in which its gate was closed, with
the missing segments of every stream. Nearly every long period had a missing segment, and most began 0.55 to 0.7 s after a voter's fault.

## A wrong guess first

The guess was chance: two copies lose a segment every 4 s, and three copies on twelve streams one every 36 s. So the repeat became a parity, which should almost never fail. The runs got worse: 9 of 39 windows
over 10 ms, against 3 of 36, in one run each.

The time gave the cause. Half a second after a fault, the client's abandoned writes of the sale key expire, and about 800 writes that waited behind them reach the next voter at once. The pacer allows 72 KB in a burst.
New segments go first, and **a repeat that the pacer refused was dropped**. So the 150 segments of a burst had one transmission each, and lost at least one with a probability of 78%.
A slow disk makes such a burst with every flush, and a retransmission on a client's TCP connection makes a smaller one.

The seeds judge no latency, and the link's tests had only Poisson arrivals.

## Changes

1. A repeat waits up to 40 ms for the pacer.
2. Where one copy is not enough, the repeat of segment n is the XOR of segments n, n-1 and n-3. Delivery is in order, so this is never worse than a copy: whoever needs n has the other two.
   Each segment is in three parities, and no two parities share more than one segment, so a stall takes four particular losses. The decoder solves any parity with one unknown, and repeats that.

Percent of the time for which the watermark is over 10 ms late, in `LinkSimulation`: 70 ms, 300 s, seed 1. Every cell has two transmissions per segment, and the last column three.

| Variant | 1,000 writes/s, 1% | 5,000 | 12,000 | 5,000 and a burst of 400 each second | 5,000, 5% |
| --- | --- | --- | --- | --- | --- |
| Only 1: copies that wait | 0.34 | 0.84 | 1.8 | 0.86 | 1.3 |
| Only 2: parities that are dropped | 0 | 0 | 0 | 2.6 | 0 |
| Both | 0 | 0 | 0 | 0 | 0 |

At 1% loss no link needs a third copy any more. The rules that sent it only on quiet links and during a suspected outage are gone.

## Not built

| Option | Why not |
| --- | --- |
| A fourth copy during outages | Twice the bytes, and no cover for a slow disk or the first round trips of an outage. |
| Reed-Solomon or random linear codes | About 1.3 transmissions would do, but each byte costs a multiplication on the replica thread, and a block adds delay. |
| A parity at every loss rate | It is as long as the longest of its three segments. Below about 0.1% a copy is enough. |

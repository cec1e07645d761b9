# Fewer peer packets

## Problem

On separate machines, one shard with three read replicas took 15,000 writes/s of 216 bytes at 0.1% loss. A voter sent about 39,000 packets/s. A packet cost those hosts 30 to 160 µs, and read p99 was 250 to 550 ms.
Every voter sends every value to five members, in segments of 982 bytes, and any loss at all made it send each segment twice. The goal is 8,000 packets/s.

## A parity over a sliding window

[The earlier parity](stream-parity.md) is still one repeat per segment. It rejected Reed-Solomon codes for their multiplications and the delay of a block. `WindowParity` avoids both:

- A heartbeat's segments form groups of up to 16. Each group gets one parity in the next heartbeat, so one loss is repaired as soon as by a copy.
- That parity also covers the two groups before it, so each segment is in three. Two losses in a group cost one more heartbeat instead of a round trip.
- The coefficients are powers of 1, 2 and 4 in GF(256), in turn. Horner's rule then needs only XOR and doubling, on eight bytes at a time. The receiver multiplies only after a loss.

`LinkSimulation`: 70 ms, a heartbeat every 3 ms, 120 s, seed 1. Cells are packets/s, and the share of time for which the watermark is over 10 ms late.

| Writes/s | No loss | 0.1%, repeats | 0.1%, window | 1%, repeats | 1%, window |
| --- | --- | --- | --- | --- | --- |
| 1,000 | 455 | 902; 0 | 780; 0 | 1,003; 0.002% | 780; 0.003% |
| 5,000 | 1,457 | 3,237; 0 | 1,793; 0 | 3,251; 0 | 1,796; 0.008% |
| 15,000 | 4,039 | 8,269; 0 | 4,374; 0 | 8,269; 0 | 4,961; 0.003% |

My first estimate of a stall's probability was five times too high, and chose groups of 2 or 3 at 1%, which saved only 14%.
At 3% loss, after repeated bursts of four losses, and before `cluster finalize-upgrade`, links repeat whole segments as before. So do retransmissions.

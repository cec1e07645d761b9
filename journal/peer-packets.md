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

## Compressed blocks

The records of one heartbeat form a block, of at most about 32 KiB. Votes for the benchmark's JSON of 100 to 300 bytes, on one busy core:

| Codec | Size of a block of 5 / 22 / 44 records | µs per record of 22: compress / decompress |
| --- | --- | --- |
| LZ4, in Java | 0.71 / 0.59 / 0.55 | 1.3 / 0.3 |
| The JDK's Deflate, level 1 | 0.58 / 0.46 / 0.43 | 5.0 / 1.7 |
| zstd, level -1 | 0.65 / 0.49 / 0.44 | 0.8 / 0.3 |
| **zstd, level 1** | 0.56 / 0.41 / 0.37 | 1.1 / 0.5 |

Random values leave 0.92, so a stream then tries only one block in 33. Read replicas usually get equal blocks, which are compressed once.
Blocks share no history. A window across blocks would help the small ones, but needs a native context for each stream, and a way to close it.
The cache's symbol tables would make values smaller still. They would have to be sent in each stream, and leave a record's 50 bytes of header as they are.

Nine tests had made large packets from arrays of zeros. Several still passed without reaching their faults, and now use random values.

## Duplicates hid losses

With the new packet sizes, the recorded scenario 9137308 failed its availability check in 2 of 250 runs. Its links lose 1% and duplicate 10% of the packets.
The receiver counted each duplicate, so the measured loss was negative, and the streams sent no repeat at all. One lost retransmission then stalled writes for 0.8 s. Receivers now count each packet number once.
Encrypted links were not affected, since they drop duplicates earlier.

Seed 125 then failed that check too. At W = N, a voter told the sequencer that it had sent its lower writes while a batch still waited for a stamp below that clock. Updates overtook such batches, whose writers got `UNKNOWN`. `computeSentClock` now covers them.

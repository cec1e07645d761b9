# Bug 875: fast streams lost their redundancy

**How it showed.** In the simulation, 5,000 writes/s of 4 KiB on one key made 97% of its plain reads slower than 10 ms.

**Wrong guesses.** The memory limit of the key's older versions, and the link's initial rate. Without packet loss no read was slow, which ruled out both.

**Cause.** Copies never took a link past 16 MB/s, so a stream of over 8 MB/s sent each segment once. At 1% loss it then always waited for a retransmission, and so did its watermarks.
The limit was meant for bulk loads. It now applies only if the receiver has no reads, and is 64 MB/s otherwise.

`./currant simulate-traffic --scenario sale_large_values --plain-reads --ack-hold always --warm-up-s 5`, which now has that rate:

| 1% loss | The key's reads over 10 ms | Their p99, ms |
| --- | --- | --- |
| 16 MB/s, seed 1 | 97% | 102 |
| 64 MB/s, seeds 0 and 1 | **1.2%**, 0 | **11.8**, 4.5 |

The slow reads of seed 0 were not traced. The link starts at 24 MB/s, so the sale's first round trips have no room for a copy.

**Test.** `WriteOverloadTest.largeValuesOnLossyLinksMakeNoReadWait`.

# Bug 440: a pause of about 100 ms gives `UNKNOWN` to contended writes

**Fixed** by [write order without clocks](write-order.md). The regression tests are `ContendedWriteTest.delayedPacketsFailNoWrite` and `pausesFailNoWriteOfAFlashSale`, which pauses each set of voters, or their links, for 100 ms under 5,000 writes/s of one key.
The rest of this file describes the earlier design, whose proofs and expected failures are gone.

**Found by** `promise-check/run --scenario read-replicas --seed 1` at b651feeb, on 12 cores of a busy machine. It came with the fix of [bug 10](bug-10-stopped-clock-without-clock-option.md), which lost writes.

**How it showed.** In `run_flash_sale`, which injects no fault, 371 of 12,931 writes got `UNKNOWN`. No answer was wrong.
They had hot keys, and came in short bursts at all three voters. Most were sent within 300 ms, in which b0's median write latency rose from about 140 ms to 269 ms. b0 had just restarted.

**Cause.** A late or delayed echo looks like a stop of the coordinator's clock, and a concurrent higher version voids the stream's proof, as in [bug 301](bug-301-contended-write-without-prompt-echo.md).
[The fourth proof](bug-138-slew-fails-contended-writes.md) fails too once any peer has answered a higher version before it reads the echoed packet. A build that logged each failed stamp's first echoes showed three cases under `SIGSTOP`:

- The coordinator pauses between the stamp and its next packet.
- The links delay the packets that follow the stamp.
- The peers pause, and then answer their own writes before they have read and echoed the queued packets.

That CPU starvation did the same in the failed run is inferred from its latencies.
The reply `no replica answered before the deadline` is the same failure at a read replica, whose deadline passes just before the voter's reply arrives.

**Measured** on three voters and three read replicas, with round trips of 12, 70 and 62 ms, `ack_hold=always`, and 1,500 writes/s of one key.
Each cell counts the failures among about 9,000 writes, with six pauses. Other work shared the cores, so small differences mean nothing.

| Paused | 9bc03b84 | a3e4ef63 | 70aaab9a, two runs | 70aaab9a with the first attempt |
| --- | --- | --- | --- | --- |
| Nothing | 0 | 1 | 0, 0 | 0 |
| a0, 100 ms | 0 | 1 | 25, 1 | 22 |
| c0, 100 ms | 0 | 3 | 1, 0 | 1 |
| a0 and b0, 100 ms | 0 | 19 | 14, 20 | 0 |
| a0 and c0, 100 ms | 0 | 5 | 2, 1 | 8 |
| The link emulator, 50 ms | 0 | 0 | 0, 0 | 26 |
| The link emulator, 100 ms | 0 | 4 | 58, 29 | 26 |

| Attempt | Result |
| --- | --- |
| After a pause of 30 ms, delay acknowledgements by 5 ms, so that the queued packets are read first | It addresses only the third case: 83 writes failed, against 100 and 51. Undone. |
| Accept a later echo, or a stop as long as the hold | The first lost writes in [bug 220](bug-220-slew-confirms-low-stamp.md), and bug 138 has a counterexample to the second. Not built. |
| Delay acknowledgements while a peer is silent | A paused or dead voter would slow the writes of the others. Not built. |

**Test.** `ClockKnownIssuesTest.pausesOfAVoterFailWritesOfAContendedKey` and `delayedPacketsFailWriteOfAContendedKey` are the expected failures.

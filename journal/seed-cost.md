# What a seed costs

100,000 seeds at 1.7 core-seconds each take 47 core-hours, which was more than the last check had. This is the search for a cheaper seed with the same faults, workloads and checks. It found no large gain.

## Profile

Flight Recorder, 17,870 samples of `./currant simulate --count 130 --threads 4` at 964da87a:

| Where | Share |
|---|---|
| `ReplicaNode.poll`, the real replica's loop | 53% |
| of which `Gate.publishSnapshot` and `PacketSender.sendDuePackets` | 14% and 10% |
| Queued tasks and input, including the real server and the decoding of packets | 23% |
| The simulation's event queue | 6% |
| The history checker | 1% |

A seed makes about 125,000 polls, 82,000 packets and 500,000 events (mean of seeds 0 to 7). No method has over 2.3% of the samples. Streams have 13% in all, from over 20 callers with at most 1.2% each.

**Wrong guesses.** Checkers, logging, compression and the setting up of nodes were the suspects, and each has about 1% or less. There is no TLS. No timer spins either: there are fewer than two polls per packet.

Skipping polls would test another system than the real one. Rewriting the streams in the product's loop might gain a tenth, and was not tried so shortly before a release.

## JVM options

One thread ran seeds 0 to 23 four times in one JVM. The table has the process's CPU seconds per seed, including the compiler and the collector. The trace hashes were the same with all options.
Each row is a single run on a busy machine, so differences under 10% mean little.

| Options | Pass 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| None (G1) | 5.93 | 2.33 | 1.83 | 1.53 |
| Huge pages (`-XX:+UseTransparentHugePages`) | 5.60 | 2.40 | 1.64 | 1.43 |
| Compact headers (`-XX:+UseCompactObjectHeaders`) | 5.97 | 2.37 | 1.79 | 1.61 |
| Less inlining (`-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000`) | 4.20 | 2.12 | 1.84 | 1.58 |
| All three | 4.00 | 2.02 | 1.79 | 1.61 |
| All three, parallel collector | 3.79 | 1.68 | 1.59 | 1.47 |
| The same with `-XX:TypeProfileWidth=4` | 3.84 | 1.71 | 1.58 | 1.46 |
| The same with still less inlining (50, 500, 9 levels) | 3.40 | 2.01 | 1.79 | 1.60 |
| All three, serial collector, young generation of 24 MB | 3.90 | 1.87 | 1.68 | 1.50 |

An earlier round ended at 1.74 without options, 1.72 with the parallel collector, 1.49 with huge pages and compact headers added, and 1.46 with less inlining too.

## Decision

- **The JIT compiler costs each JVM over 100 core-seconds.** Less inlining saves about 45 of them and gains nothing later, so the module's tests use it. The effect on their total time was not measured.
- **Long runs** use few JVMs, and `CURRANT_JAVA_OPTIONS='-XX:+UseParallelGC -XX:+UseTransparentHugePages'`. The launcher does not set these: they gain about a tenth, and the second exists only on Linux.

`chrt --idle` does not make a background run yield to other sessions' processes if the kernel has autogroups on. It also needs `echo 19 > /proc/PID/autogroup`.

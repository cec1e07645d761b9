# The transport of the live stream

## Problem

A replica answers locally only while it has a recent watermark, and a watermark counts only after every record before it. One
lost packet that must be retransmitted therefore delays reads for a round trip. At 1,000 packets/s, 1% loss and 70 ms, that is
half of the time. The read p99 needs less than 1%.

## Method

Commit `5688aa2` has the harness in `benchmarks/transport`; the next commit reverts it. This kernel has no `netem`, so a small C
program joins two network namespaces by TUN devices, with an MTU of 1,500 and a round trip of 70 ms. Every transport, Linux 6.18's TCP
included, loses real packets in both directions. The sender writes 250-byte records at Poisson times and a watermark every
millisecond. The receiver records the age of its newest usable watermark, weighted by time. "Late" is above 45 ms: the one-way
delay plus 10 ms. 1,000 writes/s is one node's share of `standard.yaml`.

```sh
./currant --version && benchmarks/transport/build.sh
benchmarks/transport/stream.sh udp 5000 30 1 1 0 0 1   # writes/s, seconds, loss %, burst packets, burst ms, Mbit/s, seed
```

All runs were on 32 vCPUs of AMD EPYC, shared with other work at a load average of 50 to 110, 13 runs at a time at a raised priority.
The JVMs used C1 only. QUIC is encrypted; the other transports in the harness are not. One set of 62 runs was discarded, because its
lossless, idle stream was late 13% of the time.

## Options

Seed 1, 30 s, one run each, before the changes to the redundancy rule below. TCP and QUIC use BBR. QUIC is Netty 4.2.21's, and
"QUIC datagrams" is Currant's stream carried in them. Aeron is 1.51.0 with a 4 MiB window and default timers.

Share of time late, in percent, at 1,000 / 5,000 / 20,000 writes/s:

| Transport | no loss | 0.1% | 1% | 1% in outages of 10 ms | 5% in bursts of 20 packets |
| --- | --- | --- | --- | --- | --- |
| Currant | 0.01 / 0.06 / 0.01 | 0.02 / 0.02 / 0.10 | 0.02 / 0.08 / 0.69 | 5.6 / 6.0 / 5.9 | 20 / 29 / 21 |
| Currant, one copy | 0.01 / 0.03 / 0 | 4.1 / 9.9 / 26 | 35 / 63 / 96 | 7.4 / 7.8 / 7.9 | 20 / 28 / 57 |
| TCP | 1.0 / 2.0 / 2.0 | 8.7 / 11 / 25 | 45 / 59 / 93 | 10 / 12 / 12 | 83 / 35 / 72 |
| QUIC stream | 0.01 / 0 / 0 | 5.9 / 8.4 / 23 | 44 / 58 / 93 | 37 / 7.8 / 8.3 | 72 / 60 / 86 |
| QUIC datagrams | 0.05 / 0 / 0.01 | 0.05 / 0.05 / 0.56 | 0.16 / 0.20 / 0.35 | 6.2 / 6.7 / 5.9 | 23 / 29 / 18 |
| Aeron | 0.14 / 0.01 / 0.03 | 6.4 / 9.5 / 29 | 61 / 99 / 100 | 8.1 / 8.3 / 8.3 | 22 / 30 / 86 |

Watermark age in ms, p50 / p99 / p99.9, by writes/s and loss. The minimum is 35.

| Transport | 5,000, none | 5,000, 0.1% | 1,000, 1% | 5,000, 1% | 20,000, 1% |
| --- | --- | --- | --- | --- | --- |
| Currant | 36 / 40 / 43 | 36 / 40 / 42 | 36 / 40 / 43 | 36 / 41 / 45 | 37 / 43 / 105 |
| Currant, one copy | 36 / 40 / 43 | 36 / 105 / 111 | 37 / 110 / 168 | 65 / 111 / 155 | 96 / 162 / 182 |
| TCP | 36 / 171 / 288 | 36 / 217 / 295 | 39 / 206 / 281 | 60 / 258 / 357 | 93 / 320 / 434 |
| QUIC stream | 36 / 39 / 42 | 36 / 103 / 110 | 38 / 112 / 158 | 58 / 111 / 154 | 92 / 159 / 178 |
| QUIC datagrams | 36 / 39 / 42 | 36 / 41 / 43 | 36 / 41 / 47 | 36 / 42 / 47 | 37 / 42 / 85 |
| Aeron | 36 / 41 / 44 | 36 / 109 / 150 | 74 / 397 / 464 | 1,268 / 2,203 / 2,306 | 14,286 / 23,737 / 23,938 |

Cost at 5,000 writes/s and 1% loss:

| Transport | Cores, sender + receiver | MB on the link per MB written | Threads per end |
| --- | --- | --- | --- |
| Currant | 0.17 + 0.16 | 3.3 | 1 |
| Currant, one copy | 0.17 + 0.15 | 1.2 | 1 |
| TCP | 0.08 + 0.07 | 1.0 | 1 |
| QUIC stream | 0.24 + 0.22 | 1.0 | 1 |
| QUIC datagrams | 0.31 + 0.30 | 3.4 | 1 |
| Aeron | 0.51 + 0.41 | 1.1 | 6 and 7 |

Without writes, each end of Currant's stream used 0.15 cores for its heartbeats. Aeron's polling threads used 1.0 to 1.1 cores at
real-time priority, and 0.4 to 0.5 at 1,000 writes/s without it.

Seeds 2 to 4 at 5,000 writes/s and 1%, with commit `430ab5e`: Currant was late 1.6%, 0% and 0.01% of the time, and TCP 57%, 59% and
57%. During seed 2 a lossless control stream was late 2.0% of the time.

- **Redundancy is the whole gain.** With one copy, datagrams stall as often as any reliable stream.
- **TCP with BBR is late without loss.** 2% matches BBR's 200 ms pause every 10 s to measure the round trip; the cause was not
  isolated. The link emulator does not model that pause.
- **Aeron requests one gap per round trip** ([its maintainers say why](https://github.com/aeron-io/aeron/issues/903)). That repairs
  14 losses a second, and 5,000 writes/s at 1% already make about as many.
- **QUIC datagrams are as good, but only with Currant's stream on top.** They replace the encryption and nothing else, at
  almost twice the CPU of plain UDP, and they add a native library and a second congestion controller. With QUIC's CUBIC, the
  median age at 1% was 9 s.
- Bursts counted in packets are unfair to TCP and QUIC: each backed-off probe is one more packet of the same burst, so stalls reach
  24 s. Outages of a given duration are the fair comparison.
- Kernel TCP with CUBIC was not measured, since the namespaces refused that setting. [link-emulator.md](link-emulator.md) has it
  at 1%: a median of 324 ms.

**Choice: Currant's own stream over UDP.**

## End to end

Commit `6b27050`, reverted by the next, carries the stream over TCP with one copy. The runs applied it to `f751ba7`, with encryption
and the link emulator, whose TCP is better than the kernel's. The scenario is `sale.yaml` at 1% loss, cut to one shard with the same
load per shard: 100,000 reads/s, 3,000 writes/s, 100,000 keys, a 20 s sale in 23 s. Both variants ran at the same time.

| Seed | Sale key, far region: read p50, p99 in ms, UDP | TCP | Far write p50, UDP | TCP |
| --- | --- | --- | --- | --- |
| 1 | 0.23, 2.8 | 16, 67 | 67 | 113 |
| 2 | 0.21, 2.4 | 11, 80 | 67 | 117 |
| 3 | 0.49, 209 | 16, 315 | 76 | 127 |

Every promise held in every run. In seed 3, both variants had a p99 above 600 ms in a near region; 13 harness runs had just started at
the same real-time priority. An earlier pair with two shards and 200,000 reads/s, without real-time priority at a load average of 70 to
110, overloaded both: 55% of the sale's reads failed with UDP and 10% with TCP. Those two ran one after the other, so they are no
comparison, but copies do cost CPU when there is none to spare. That case was not examined further.

## History of the stream

1. **`c467095`: retransmit after a round-trip timeout, at a fixed 64 MB/s.** It collapsed under the first load of a million keys. A
   replica thread spent all its time in `sendmmsg`, the socket's queue outgrew the round trip, and the timeout retransmitted segments
   that were only queued. 672,454 keys were unsaved after 30 s without progress.
2. **`76b047d`: clock the stream by the peer's echo.** A segment is lost only once a later packet has arrived, bytes in flight are
   bounded, and queueing delay lowers the rate. The load took 13.5 s.
3. **`1bd4aba`: lower the rate only for a standing queue.** One descheduled thread had looked like a full link.
4. **`430ab5e` and `bf38f1c`:** the two fixes below.

## Two weaknesses that the comparison found

**Bursts.** Copies went out in consecutive heartbeats, so one burst removed them all: the first table shows almost no gain over one
copy. The third copy now follows after 5 ms. Once the peer has twice reported four or more consecutive segments missing, the
repeats follow after 1, 6 and 24 ms, for 30 s. Retransmissions are repeated too.

**A bandwidth cap.** Copies overflowed the link's queue, and the loss asked for more copies. When delay and loss rise together, the
pacer now records what the link delivered, and keeps copies within 95% of that. The limit expires after 1 s, and lasts four times
longer, up to 60 s, each time that the link overflows again.

Percent late at 5,000 writes/s on the kernel link, seeds 2, 3 and 4, old and new (`430ab5e`) at the same time. The first two rows
test the first fix and the last row the second.

| Link | Before | After |
| --- | --- | --- |
| 1% in outages of 10 ms | 9.6, 5.6, 7.1 | 5.7, 1.1, 2.3 |
| 5% in bursts of 20 packets | 32, 32, 31 | 6.4, 4.8, 4.4 |
| 20 Mbit/s, no loss | 69, 66, 65 | 7.2, 2.8, 3.0 |

The fourth copy adds 30 to 55% to the bytes on a bursty link, and 0.01 cores per end. In virtual time (`LinkSimulation` in core's tests),
180 to 300 s each, with `bf38f1c`:

| Link | Writes/s | Before | After |
| --- | --- | --- | --- |
| 1% | 1,000 / 5,000 / 20,000 | 0 / 0.02 / 0.07 | 0 / 0.04 / 0.13 |
| 5% | the same | 0.59 / 1.6 / 4.0 | 0.39 / 1.3 / 4.7 |
| 1% in outages of 3 ms | the same | 7.9 / 10 / 11 | 0.55 / 0.73 / 0.90 |
| 1% in outages of 10 ms | the same | 5.6 / 6.2 / 6.9 | 1.6 / 1.8 / 2.1 |
| 1% in outages of 30 ms | the same | 3.2 / 2.8 / 3.3 | 2.1 / 1.7 / 2.2 |
| 30 Mbit/s, 1% | 5,000 | 85 | 2.3 |
| 20 Mbit/s, 1% | 5,000 | 85 | 64 |
| 100 Mbit/s, 1% | 20,000 | 66 | 5.7 |
| 120 Mbit/s, 1% | 20,000 | 59 | 59 |

End to end, with the scenario above and its 1% loss in bursts of 10 packets, the far region's read p99 of the sale key went from
7.8 to 3.7 ms (seed 1) and from 4.9 to 2.5 ms (seed 3), and its worst 10 s from 9.4 to 4.5 and from 24 to 4.5 ms. In seed 2, requests
failed in both clusters, which ran at the same time: about 10% of the standard reads with the old rule, and 41% with the new one, whose
measurement began 8 s earlier. A stall of the machine is likely, but was not confirmed.

Wrong guesses:

- That the measured round trip shows a queue. `PeerClock` adopts any delay that is stable for about 0.3 s, a full queue included, so the
  pacer keeps its own minimum over 30 to 60 s.
- That a margin of 15% below the capacity is harmless. It cost the second copy where two just fit, and 94% of the time was late at 100 Mbit/s.
- That a repeat after 6 ms hides an outage of 6 ms. The watermarks are lost too, and the next one waits for the repeat of the outage's
  last segment, so the stall is the outage plus the delay.

Limits that remain:

- Where only one copy fits on a lossy link, the stream is no better than TCP. Erasure coding would need far fewer bytes; it was not built.
- Copies that exceed the capacity by less than about 4% keep the queue full unnoticed (the 120 Mbit/s row). Reacting to delay alone
  was rejected without a measurement: another flow's queue would then remove the copies.
- Outages of 10 ms or more at 1% leave about 2% of the time late.

## Catch-up

`benchmarks/transport/catch-up.sh` at `5688aa2` runs three real nodes (`430ab5e`) with TLS. An empty node fetches 4 million rows, 948 MB,
across the kernel link at 70 ms and 1 Gbit/s, with BBR, over 8 connections. There were no live writes. Buffers are the last
values of `tcp_wmem` and `tcp_rmem`.

| Transfer | Loss | Buffers | MB/s | Share of the link |
| --- | --- | --- | --- | --- |
| snapshot | none | 4 and 6 MiB | 89 | 71% |
| snapshot | 0.1% | 4 and 6 MiB | 96 | 77% |
| snapshot | 1% | 4 and 6 MiB | 92, 89 | 74%, 71% |
| snapshot | 1% | 32 MiB | 100 | 80% |
| replay of 77 MB, one connection | 1% | 32 MiB | 19 | 15% |

A snapshot meets the aim of half the link at 1% without larger buffers, so nothing was changed. It depends on BBR, which the product
does not select: one CUBIC connection carried 0.21 MB/s. A node with 8 cores or fewer opens 4 connections, which was not measured. A
replay misses the aim. The donor uses it for at most an eighth of its rows, so it still ends before a snapshot would.

The link emulator was not used here. It assumes no slow start, a 32 MiB window and no lost acknowledgements, and gives one
connection 176 MB/s at 1%, where the kernel gave 20 to 39.

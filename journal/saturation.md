# Background work on a saturated node

## Problem

A single replica read 1.7 times as much as Valkey per CPU-second, but a node of three with 1,000 writes/s only 1.0 to 1.15 times. Each thread's run time in
`/proc` showed why: on one core, the I/O thread got 67% (idle machine) or 50 to 60% (busy machine). The rest was not work per write. It was wake-ups:

| thread | share, idle machine | switches per second | woken by |
| --- | --- | --- | --- |
| replica | 13.8% | 1,480 | 500 heartbeats, 1,000 packets, each flush, each write |
| log | 9.8% | 1,600 | a flush for nearly every write, which sleeps two or three times on this ext4 |
| drift repair and donor | 5% (profile, busy machine) | | 20,000 scanned rows and four TLS handshakes a second |

A wake-up costs about 90 µs in this virtual machine: exits for the timer and for the interrupt to the receiver's core, and caches that the I/O thread has emptied.

## Options

| option | verdict |
| --- | --- |
| Always poll and flush once per heartbeat | Not built. It adds up to 2 ms per hop to every write, and unheld writes are at their limit of 22 ms. |
| `SCHED_BATCH` for the replica and log threads | Not built. Any other process would then delay watermarks by whole time slices, and [an open gap feeds itself](flash-sale.md). |
| `O_DIRECT` for the log | Not built. The page cache is a quarter of a flush; the sleeps and the device's exits stay. |
| **Do less only while no I/O thread has idle time** | Chosen. Below saturation the CPU time is not missed, and at saturation requests queue for milliseconds anyway. |

`SaturationDetector` times each I/O thread's waits in `epoll`. The process's CPU time would miss a core that other processes take. While all threads wait less than 15%:

- The replica thread sleeps from one heartbeat to the next, then handles all packets and tasks with one poll (`PollBatching`). Packets are then timed up to 2 ms late, which the
  clock offsets would take for a slower link, so every twelfth interval stays awake. Above 16 packets per interval it never sleeps.
- Flushes are 8 ms apart, unless 64 KiB wait.
- Drift repair delays each range by up to 9 s, on either side. Independently of saturation, it now keeps its connection for 10 s; the handshakes had been 1.7% of a core.

## Each step

Shares of the one core under `MGET`, pipelined `GET` and `GET`. 2 million keys, 1,000 writes/s, core 12 of 32 vCPUs of AMD EPYC at a load average of 30 to 45. Rates drifted by a factor
of 2 there, so only the shares are usable.

| step | I/O thread | replica | log |
| --- | --- | --- | --- |
| Before (490cc4c) | 59, 54, 42 (with 20% for the JIT compiler) | 15, 17, 15 | 12, 12, 14 |
| One poll per heartbeat; repair yields | 63, 65, 64 | 11, 12, 11 | 8, 11, 15 |
| The same with one poll per two heartbeats (dropped) | 61, 75, 69 | 11, 8, 10 | 9, 7, 10 |
| One poll per heartbeat, flushes 8 ms apart (42b0f57) | 73, 73, 64 | 12, 13, 14 | 5, 5, 7 |

On the idle machine, with 5 million keys, the I/O thread went from 67.2% to 78.9%, the replica from 13.8 to 9.8 and the log from 9.8 to 4.0. That predicts 17% more reads. The ratios to Valkey
in that run (uniform keys, 490cc4c and ef4ee5f at the same time on different cores) went from 1.15 to 1.45 for `MGET`, 1.32 to 1.18 pipelined, and 1.02 to 1.01 for `GET`: single runs vary by more than the gain.

The guess that a third of the wake-ups would cost a third was wrong: the remaining 590 cost 165 µs each. Sending the two heartbeats is over a quarter of that, and no Java method is above 2%.
Polling every second heartbeat would save about 3 points more, but would age the watermarks for the whole shard; `heartbeat_ms` offers that trade.

## Cost

By construction, a saturated node delays its vote by up to 10 ms more, and its watermarks are up to 2 ms older until the hold has adapted. The write latency at saturation was not measured.
`yield_when_saturated=false` restores the old behaviour.

## What remains

Twice Valkey on `MGET` is 725 ns per item on the idle machine. The I/O thread alone needs 830, three fifths of it in the kernel ([the roofline](request-path.md#the-roofline)). With no
background work at all, the ratio would be about 1.75.

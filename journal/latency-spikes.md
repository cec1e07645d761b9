# Latency spikes on a half-idle node

## Problem

On Zipf keys a four-core node reached only 8.1 times Cassandra's capacity. Its trials failed with a p99 of 24 to 66 ms, or with errors, on two busy cores.

## Evidence

Each trial now logs late sends, refused reads, failovers, and each thread's run and run-queue time. On an idle 32-core machine, with 1 million keys:

| trial | refused reads | failovers | replica thread, running + waiting, % | also busy |
| --- | --- | --- | --- | --- |
| 810,000 items/s, p99 3.2 ms | 0 | 3,327 | 62 + 2 | a memtable flush |
| 349,000, 21 ms | 73,361 | 5,470 | 45 + 5 | nothing |
| 579,000, errors | 225,462 | 45,909 | 52 + 9 | the JIT compiler |
| 745,000, errors | 623,638 | 45,156 | 59 + 22 | compaction |

The generator was nearly always on time, and the emulator's busiest thread was under 20%. So the gap opened. All nine trials that met a compaction failed.

## Cause

The hold puts the horizon only about 6 ms ahead. A longer delay of any replica thread makes nearly every read wait, at about three times the cost of a direct one, which overloads an I/O thread that was 40% busy.
The rare branches then deoptimize the read path, the client fails over, and the foreign clock in its session token makes its next reads wait too. Compaction, the JIT compiler and slow flushes all cause such delays.

A preloaded `fdatasync` that stalls for 250 ms in every second reproduced it on six cores at 130,000 items/s. The gap opened 40 to 90 ms after each stall, when the burst of votes arrived.

## Each change

Capacity is in thousands of items/s per core, from alternating runs on the idle machine. "Stalls" is the p99 of consecutive 3-second windows in the reproduction.

| change | by itself | verdict |
| --- | --- | --- |
| [Short time slices](time-slices.md) | Capacity 112 to 186, after 171 to 198 in another session. | No gain here. |
| Sessions pass on the I/O thread; a pending tree per slot; prefetch of installed rows; compiled code on huge pages | Together: 112, 157, 186, 186, 133, 171 before; 157, 145, 133, 171, 186, 145 after. | No gain. The first three stay, since they take work off the replica thread. |
| Huge pages alone | A tenth less CPU on a busy machine, 2% or less on the idle one; 60 MiB more memory. | Reverted (ccfb44b has it). |
| No speculative compilation | Equal CPU in the mix. `MGET`: 733, 710, 691 thousand per CPU-second against 719, 864, 948. | Dropped. |
| Compaction under `SCHED_IDLE` instead of nice 19 | Not measured: later compactions fell only into trials above capacity. | Stays. Run-queue time had risen from 3 to about 20% in each compaction. |
| Votes of a large flush in steps of 256 | Simulated 150 ms stall at 70,000 writes/s: 17 slow reads, then none. Stalls: 23 to 58 ms before, 24 to 87 after. | Stays, with no gain shown on real nodes. |
| The steps spread over half of the stall | Stalls: 20 to 116 ms. The gap only opened later. | Dropped. |
| `hold_margin_ms=62` | Stalls: **3.9 to 5.5 ms**, and no refused read. | The next row. |
| **That margin only from 150,000 to 450,000 reads/s on (`busy_hold_margin_ms`)** | 2 million keys: 133, 112, 171 before; **261, 133, 240** after. | The default. |

The first guess, that waiting reads overload the replica thread, was wrong: they were about 4% of its profile. Removing triggers one at a time also failed, since there are many.

## The cost

A write is acknowledged once all replicas have voted, whatever the hold, so 60 ms of margin cost about 15: write p50 over all regions went from 55 or 56 ms to 70 to 78. A busy shard thus writes as slowly as W=3,
but a dead replica still does not block it. Below 150,000 reads/s per node nothing changes. A node whose clock stops has a horizon that is further ahead, which matters to clients that send no `CLOCK`.

## What remains

- One run of three still failed its first trial, at 579,000 items/s: p99 30 ms and 9,091 failovers, with no refused read. An I/O thread stalled; the cause was not found.
- At a million items/s the replica thread is 70 to 86% busy with 90,000 writes/s. Half of its profile is datagrams, so segmentation offload is the next step.
- One-core nodes refuse reads as `BUSY` below that threshold. At 100,000 reads/s each, with a profiler attached, the worst region's p99 was a failure. With `hold_margin_ms=62`, 0.02% of requests failed and p99 was 37 ms.
  That is one run each; it suggests the same cause, and a threshold per core.

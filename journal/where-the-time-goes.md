# Where the time goes at full size

## Outcome
**The target of 10 ms is missed.** The Java client had read p99 17 / 35 / 33 ms in `a` / `b` / `c`, and plain reads 14 / 20 / 22. A bare round trip between the same machines, during the same load, had 13.5 / 16 / 19.
So plain reads are within 1.3 times the limit, and the Java client within 1.3, 2.2 and 1.7 times. Of 48 clients, 36 had under 0.02 cores of steal time, and p99 6.6 to 13.6 ms. Five clients had 81% of the Java client's slowest reads.
All six checks held in every run.

## The table
400 million items, 2 million reads/s of which a tenth are plain, and 60,000 writes/s, for 180 s. [The docs](../docs/scale.md#method) have the layout.
**The two columns ran on different machines, and the second cluster's hosts were quieter.** So compare each column with its own limit.

| | Before, 5019a27e | After, d07b656f |
| --- | --- | --- |
| **The limit:** bare round trip p99 during the load, ms | 23 / 27 / 27 | 13.5 / 16 / 19 |
| The same without load | 16 / 8 / 8 | 7 / 8 / 11 |
| Java client p99, and its ratio to the limit | 86 / 54 / 52; 3.8 / 2.0 / 1.9 | 17 / 35 / 33; 1.3 / 2.2 / 1.7 |
| Plain reads p99, and its ratio | 33 / 34 / 34; 1.5 / 1.2 / 1.3 | 14 / 20 / 22; 1.0 / 1.3 / 1.2 |
| A client's p99: at half of them, at 90%, and the worst | 21; 106; failed | 8.8; 58; 113 |
| A client's bare p99, likewise | 16; 38; 91 | 9.5; 23; 45 |
| Write p50 | 114 / 109 / 174 | 109 / 105 / 170 |
| Failed items | 84,740 reads and 2,747 writes | None; 10,553 in the warm-up |
| Failed items in the two minutes after the load | 6.7 million | None |

The limit is the p99 of all of a region's probes. Each client sent one datagram to each node of its region 50 times a second. Its histogram has steps of 19%.
It is no fixed property of the hardware: our own load raises it 1.4 to 3.4 times.

### A single read
Mean ms of the typical reads (p40 to p60) and of the slowest 1%, from one read in 20.

| Stage | Java, typical | Java, slowest: before | after | Plain, typical | Plain, slowest: before | after |
| --- | --- | --- | --- | --- | --- | --- |
| The generator is late | 0.2 | 7.3 | 2.3 | 0.1 | 6.2 | 2.3 |
| Queue for the client's I/O thread | 0.1 | **70.5** | **22.5** | 0.1 | 3.4 | 1.8 |
| Wait for another miss or a lease | 0 | 18.3 | 1.6 | | | |
| Send delay and repetitions | 0.1 | 7.5 | 5.8 | | | |
| Round trip | 0.6 | 31.6 | 16.0 | 2.4 | **50.7** | **25.0** |
| The reply waits for the I/O thread, and completion | 0.1 | 10.0 | 6.3 | | | |
| Total | 1.1 | 145 | 55 | 2.6 | 60 | 29 |
| A slow read's round trip, and that of a probe sent within 1.5 ms of it | | 43; 32 | 19; 16 | | 47; 41 | 27; 24 |

About half of the typical Java reads are near-cache hits. In the nodes, the typical read took 0.06 ms. Their own slowest 1% took 1.8 ms for the Java client, mostly in the socket, and 3.0 for plain reads, half of it behind an earlier reply. Before, that was 3.0 and 5.1.

### The machines
Cores in the second run, for the median machine. A quarter of each machine's cores were offline, and the others polled while idle.

| | Client, of 3 | Voter, of 6 | Read replica, of 6 |
| --- | --- | --- | --- |
| Computing: Currant's I/O threads, with their system calls | 0.30 | 0.57 | 0.46 |
| The replica and log threads | | 0.62 | 0.34 |
| The generator, the checker and Lettuce | 0.59 | | |
| Sending and receiving: the tunnel's threads | 0.72 | 1.56 | 1.14 |
| Idle | 1.39 | 3.06 | 4.05 |
| Currant's threads wait for a core | 0.18 | 0.28 | 0.06 |
| Steal time: median; 90%; worst | 0.01; 0.12; 0.54 | 0.01; 0.02; 0.03 | 0.01; 0.38; 0.60 |
| The disk is busy | | 10% | 3% |
| Packets in and out, thousands a second | 7 and 10 | 34 and 30 | 18 and 11 |

### Why the last were last
**A slower machine, at the client.** The five clients with over 0.1 cores of steal time had p99 42 to 113 ms. So had two with 0.06 and 0.07.

- Plain reads wait in the network, as the probes do. In the slowest probes, the sender's timer and the responder were under 1 ms late, and the rest was divided evenly between the two directions. So the delay is in the tunnel or the host.
- The Java client's I/O thread also falls behind there. It shares three cores with the tunnel, which has a higher priority, and with the benchmark's own threads.

### The load
It took 570 s. Half of the clients had finished after 412 s, 90% after 564, and the last after 566. A voter used 2.8 of its 6 cores and 18% of its disk's time; its replica thread ran for 290 s, which is the limit of this design.
The last were all 16 clients of region `b`, where `c` needed 345 s and `a` 419. They waited: a client used 0.25 cores. Why `b` gets a smaller share of the bulk rate was not traced.

## What stands in the way of 10 ms
1. **The network.** Its p99 is over 10 ms during the load, and 7 to 11 without. Two fifths of a client's outgoing packets and half of a voter's incoming ones are plain reads, which a stock client sends one by one. The server cannot combine them.
2. **Starved clients.** [Bug 1901](#bug-1901-a-starved-client-fails-reads) is what is left of the store's own share.
3. **Compactions,** which take two or more cores for 10 to 20 s: [the measurement](bug-1900-stall-collapses-a-shard.md#the-trigger-compactions).

## Changes, and what each gained by itself

| Change | Measured by | Before | After |
| --- | --- | --- | --- |
| [Quorum reads yield to the streams](bug-1900-stall-collapses-a-shard.md) | One shard: Java reads that fail after a stall of 1 s | 290,000 to 790,000 | 12,000 to 81,000 |
| [A late lease answers the waiting hits](client-stalls.md) | One machine, a starved tunnel: p99 | All reads fail | 27 to 30 ms |
| [The near cache resizes early](client-stalls.md) | 64 stalls of the I/O thread | 2 to 3 ms each | 0.04 ms |
| [Plain reads beside a stalled member](plain-reads-beside-stalls.md) | `slow-voter.yaml`: the worst 10 s at read replicas | Up to 195 ms, in earlier runs | 5.7 to 7.2 ms; 16 beside a starved voter |
| [A rebuild yields to reads](bug-1461-rebuild-overloads-its-shard.md) | One machine, a capped donor: p99 | 698 to 2,114 ms | 21 to 81 ms |

The same stalls of 0.1 to 3 s ran on both full-size clusters, in all four shards. Before, 3.8 million items failed, and a shard needed 26 s to recover from a stall of its voters. After, 0.6 million failed, and it needed 3 s. After the stall of another shard, failures lasted 8 s instead of 10.

### The client's changes at full size
**The fix for late leases gained little here.** In three runs of 40 s, each client ran each variant once, on the same nodes. The earlier client already had the near cache's early resizes. No request failed with any variant.

| Client | A client's p99, ms: geometric mean | Median | Worst | Clients that were faster than with the earlier one |
| --- | --- | --- | --- | --- |
| Earlier, d492dca1 | 15.5 | 13.8 | 75 | |
| d07b656f | 14.9 | 12.3 | 79 | 28 of 48 |
| The same with two I/O threads | 14.2 | 12.2 | 96 | 33 |

That is within the noise. So **most of the difference between the table's two columns is due to the hosts**, apart from the collapse after the load. The fix matters for a client that is far more starved than any in these runs.

### The clients' scheduling
All clients changed variant together every 5 s, eight turns each, with the earlier client.

| Variant | Java reads over 20 ms, thousands | Plain reads |
| --- | --- | --- |
| Unchanged | 3,372 | 257 |
| The checker's thread under `SCHED_IDLE` | 2,508 | 241 |
| And a short time slice for the I/O thread | 2,391 | 212 |
| And `nice -10` for it | 2,172 | 271 |

So about a quarter of the slow reads are due to the benchmark's own checker. None of this was kept: the checker also keeps the hub's connection alive, and would starve in an overload. The Java client would need native access for the others.

**Wrong guess.** On one shard, the I/O thread lost 4 ms again and again, which is the kernel's tick. That was not the scheduler, but the near cache's resizes.

## Faults at full size
`valdria-faults.yaml` on the second cluster, with 1.04 billion reads. `c0` was frozen from 50 to 58 s. `c1`'s machine was destroyed at 104 s, a new process started at 152 s, and it served at 481 s.

| | Read p99 in `a` / `b` / `c`, ms | Failures |
| --- | --- | --- |
| The sale's key | 12 / 37 / 30 | None. It sold exactly its 120,000 units, with update p50 217 / 206 / 244 ms. |
| Java client, outside the faults | 14 / 31 / 24 | None |
| Java client, the faulty voters' keys in `c` | 39 | No read; 1,870 writes in flight got `UNKNOWN` |
| Java client, other keys during the faults | 14 / 21 / 35 | 21,553 reads and 681 writes in `a`, from 391 to 393 s: bug 1901 |
| Plain reads at healthy nodes during the faults | 18 / 18 / 27 | 47 requests in `c` |
| Plain reads at the faulty voter | 28 to 53 while it forwarded | All while it was frozen or gone, and until 184 s, 32 s after the new process had started |

The bare round trip had 13.5 ms in `a` and `b`; `c`'s recordings were not collected. The rebuild failed no read of its shard, where [the earlier run](scale-four-shards.md#bug-1461-a-rebuild-overloads-its-whole-shard) failed 1.6% of all reads. It took 318 s instead of 223.

## A higher load
One run on the second cluster, in steps. The added reads were all the Java client's. p99 is the median of the half seconds.

| Seconds | Reads and writes per second | Failed reads | Failed writes | Read p99 in `a` / `b` / `c`, ms |
| --- | --- | --- | --- | --- |
| 0 to 10 | 2 million; 60,000 | 0 | 0 | 12 / 11 / 17 |
| 10 to 30 | 3 million; 90,000 | 0.6% | 2% | 72 / 44 / 52 |
| 30 to 50 | 4 million; 120,000 | 5.6% | 22% | Failed |
| 50 to 55 | 2 million; 60,000 | 3.8% | 21% | Over 1,000 |
| 55 to 60 | The same | 0 | 2.7% | 14 / 19 / 21 |
| 60 to 80 | The same | 0 | 0 | 11 / 10 / 18 |

One client failed first, at 11.5 s. From 27.5 s on, writes and then reads failed in all regions, still at 1.5 times the load. The busiest voters' replica threads then ran for 0.8 cores and waited for 0.3, so they were saturated. The cluster recovered 6.5 s after the load fell.

## Bug 1901: a starved client fails reads
A Java client on a starved host falls behind for 2 to 8 s, and then fails reads with `BUSY the client's I/O thread starts requests more slowly than they arrive`. Lettuce in the same process, with a ninth of the reads, does not.
It happened without any fault: in one warm-up, at the start of another run, and once in the 480 s above. A stall of a shard makes it likelier, since the near cache then stops answering.
In that last case it was one client, with only 0.02 cores of steal time over the whole run, so a short stall of its host is a guess.
The thread needs 0.3 to 0.44 cores, and its profile is flat: the kernel has 28%, TLS about 8%, and the leases' changed keys 7%. The benchmark also checks each value on that thread, for another 7%.

## One shard
Runs of 30 s at 500,000 reads/s and 15,000 writes/s, alternating. The catalog had 5 or 20 million items instead of 100, so that the runs could start at once. Cells are read p99 in `a` / `b` / `c`, and then the bare round trip's.

| Idle CPUs halt; no plain reads | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Release e6180f52 | 6 / 9 / 7; 6 / 10 / 10 | 27 / 7 / 254; 14 / 6 / 27 | 8 / 19 / 13; 16 / 14 / 11 |
| 91660b89 | 10 / 44 / 28; 8 / 23 / 14 | 6 / 6 / 13; 6 / 8 / 14 | 46 / 7 / 32; 23 / 7 / 23 |

Neither build is faster. In each bad region, one client had 0.4 to 2 cores of steal time; clients with under 0.05 had 4 to 8 ms with both.

| Idle CPUs poll | Java client | Plain reads | Bare |
| --- | --- | --- | --- |
| No plain reads, two runs | 8 / 7 / 8; 8 / 6 / 9 | | 7 / 6 / 7; 7 / 6 / 38 |
| Plain reads at voters, three runs | 12 / 8 / 9; 10 / 7 / 20; 6 / 7 / 11 | 13 / 8 / 9; 10 / 10 / 17; 8 / 6 / 12 | 10 / 7 / 8; 8 / 8 / 14; 7 / 5 / 10 |
| Whole pages at read replicas, two runs | 8 / 7 / 14; 8 / 8 / 21 | 7 / 7 / 14; 7 / 12 / 18 | 11 / 7 / 11; 7 / 10 / 16 |

Plain reads raise the p99 of the worst client, and hardly that of the others. Read replicas serve them no faster.

## The questions, as written before each cluster started

### For one shard
One machine cannot answer these: its packets cost a tenth of those between virtual machines, and it has no steal time.

1. What is the bare round trip *during* the load, and how much of the slowest 1% of the reads does it explain?
2. Is this build slower than release e6180f52 on the same machines?
3. What do plain reads cost the Java client's reads, and are they faster at read replicas?

The smallest cluster for them has 6 nodes of eight cores, 12 clients of four and a hub. No machine is exchanged, and no run is dropped.

### For the full size
One shard was within 1.0 to 1.5 times the bare network, so it does not show the tail of [the last full-size run](scale-four-shards.md).

1. With 16 clients per node and 8 connections per client, what is the bare round trip during the load, and in which stage are the slowest 1%?
2. Why did writes and reads fail outside any fault?

The cluster has 24 nodes of eight cores, 48 clients of four and a hub. No machine is exchanged for its speed.

### For a second cluster of one shard
At full size, a shard stayed overloaded for 26 s after a stall of 1 s. Which of three changes ends that, and what does each gain by itself? One machine lacks the tunnel's cost, which takes the nodes' spare CPU time. The cluster is the first one's size.

### For the second run at full size
1. With the changes, does any request fail outside a fault, and how far is p99 above the bare network's?
2. Does a shard recover from the stall that collapsed it?
3. Do reads fail in the sale, the freeze or the rebuild of `valdria-faults.yaml`? What breaks first at a higher load?

The cluster and its rules are those of the first run. The four clusters cost 573 core-hours.

### Mistakes
Two runs were lost to their start time: one machine computed another minute than the rest, and one start left no time for the warm-up. A third began with so little spare CPU time that it showed little.

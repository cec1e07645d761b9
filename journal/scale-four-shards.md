# The main job at full size, on four shards

## Questions
One machine cannot hold 400 million rows, and [one shard](scale-one-shard.md) does not show what four connections per region cost a client, or how the hottest shard fares.

1. Do ten minutes of `scenarios/valdria.yaml` fail no read, with p99 at most 10 ms in every region, for the Java client and for plain reads?
2. Does that hold through `scenarios/valdria-faults.yaml`: a sale, a frozen voter and a lost machine?
3. Do twice the rates fail no read, and what saturates first?

The smallest cluster for them has 24 nodes of eight cores, 48 clients of four and a hub.

## The rule for rejecting machines
Fixed before the start: all machines run `poll-while-idle` and chrony. A machine is exchanged, once, if one `check-network` before the load reports over 0.1 cores of steal time for it.
No machine is exchanged and no run is dropped afterwards. The bare network is measured again after the last run.

## Outcome
**The answer to all three questions is no.** Ten minutes had p99 84 / 112 / 62 ms for the Java client, and 162 / 207 / 239 for plain reads. All six checks held in all seven runs, on 1.3 billion reads in the longest.
In that run a load process's clock was off by 2.53 ms against a limit of 2, which makes its staleness check less exact. The cluster cost 387 core-hours.

## Machines
The rule rejected 11 of 24 node machines and 11 of 48 clients. **That did not help:** in the next check, 21 of the 72 machines would have failed it. They stayed.

| bare network | p99 of the best, median and worst client in `a`, ms | `b` | `c` |
| --- | --- | --- | --- |
| Before the load | 8.5, 10.0, 44 | 9.5, 11.6, 14 | 12.1, 14.4, 24 |
| After run 3 | 6.9, 7.7, 24 | 7.1, 8.2, 52 | 6.1, 8.2, 56 |
| After run 6 | 7.6, 9.2, 86 | 10.8, 22, 44 | 8.4, 15.0, 83 |

An hour earlier, [one shard](scale-one-shard.md#third-rehearsal) had 3.7 to 5.3 ms without polling. Whether the hosts' other tenants had changed, or our own 290 polling CPUs crowded each other, is unknown.

## Runs
Run 1 used d8034dd9, and the others 878016df. The load took 692 s. Clients had a heap of 8 GiB and `-XX:ActiveProcessorCount=4`.

| run | seconds | Java client's p99, ms | plain reads' | failures |
| --- | --- | --- | --- | --- |
| 1, at once after the load | 60 | 124 / 185 / 116 | 930 and more | 7% of the requests in the warm-up, mostly at shard 3; then 2% of the writes |
| 2, while all caches filled | 60 | | | 39% of the Java client's reads, 99% of the plain ones |
| **3**, `valdria.yaml` | 600 | **84 / 112 / 62** | 162 / 207 / 239 | 22,091 Java reads and 22,910 plain ones; 1% of the writes, most from 214 to 264 s |
| 4, no plain reads | 40 | 36 / 179 / 42 | | 269 writes |
| 5, as 4 without polling | 40 | 897 and more | | 1.5% of the reads; 38 clients had over 0.1 cores of steal time |
| 6, `valdria-faults.yaml`, outside its faults | 80 | 63 / 63 / 52 | 70 / 56 / 116 | No read. The sale sold exactly its 120,000 units. |
| 6, in its faults | 400 | | | 1.6% of the Java client's reads; see below |
| 7, twice the rates, no plain reads, `c1`'s cache still filling | 40 | | | 4.6% of the reads, 30% of the writes |

Run 2 was a mistake. The nodes had been restarted on the newer build, and we waited 130 s for their caches, as one shard had needed about that. With 24 nodes filling at once it took up to 8 minutes.
It does show bug 1462: a cluster with cold caches and `direct_io` collapses at its peak load instead of serving a part of it.

| clients' steal time, cores | run 4: clients; their best, median and worst p99, ms | run 3, with plain reads |
| --- | --- | --- |
| Under 0.02 | 30; 6.4, 8.4, 14 | 12; 13, 26, 40 |
| 0.02 to 0.1 | 8; 8.4, 17, 107 | 27; 17, 45, 136 |
| Over 0.1 | 10; 28, 83, 606 | 9; 40, 115, 257 |

Two causes show. A fifth of the clients had starved hosts, and they alone set a region's p99. And plain reads raised a voter's inbound packets from 10,000-16,000 to 26,000-37,000 a second, with the tunnel's thread 50 to 85% busy.
Runs 3 and 4 were not alternated, and differ in length, so the second cause's share is not measured.
In run 7, the voters' replica threads were 63 to 90% busy, and most errors were `BUSY too many writes are in progress`. The cold node spoiled it for reads.

## Bug 1461: a rebuild overloads its whole shard
`c0` was frozen from 50 to 58 s, and none of the report's 20 largest failure periods falls there. `c1`'s machine was destroyed at 90 s. A new process started at 134 s, began its snapshot at 143 s, served at 366 s, and still filled its cache at the end.

From 186 to 210 s, from 213 to 251 s and from 400 to 434 s, reads failed **in all three regions**, the Java client's too. The most frequent errors name shard 1, with `a1` and `b1` degraded or not responding.
Neither node logged anything, and a probe saw no flush over 50 ms on their disks. So the earlier guess, a donor's slow disk, is not supported.

The cause is unknown. One shard on quieter hosts failed no Java read in the same fault, at 5deffec6. Leads, none tested:
- The two remaining voters take `c1`'s writes and send its snapshot through tunnels that were already over half busy. Once one lags, clients fail over to the other.
- Since [bug 1400](bug-1400-unready-voter-keeps-plain-reads.md), a lagging voter forwards its plain reads, which doubles their packets just when it is behind. That change lies between the two runs.

It has no test. The report's series for runs 6 and 7 were lost with the machines, because the hub's files exceeded the limit of the last download; these figures are from its text.

## What to try next
1. Dedicated cores, or a network without a tunnel.
2. This build beside release e6180f52, and 4 shards beside 8, on the same machines.
3. Plain reads at read replicas, which had half of a voter's packets.
4. Bug 1461 on one shard with 16 clients per region and a cap on packets, with and without the forwarding of bug 1400.

`valdria-faults.yaml` now declares the freeze for 20 s instead of 10, since the voter catches up for 4 to 9 s after it wakes.

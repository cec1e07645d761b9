# One shard at its full rate and size, on separate machines

## Questions
The full size is to run on 4 shards of eight cores instead of [8 of six](scale-full-size.md). One machine cannot answer these questions: six nodes with 100 million rows each exceed its memory and disk, its packets cost a tenth of those between virtual machines, and it cannot drop unsynced writes.

1. Does a node of 32 GiB and a disk of 32 GiB hold 100 million JSON rows, and how long do a load, a start and a rebuild take?
2. At 500,000 reads/s and 15,000 writes/s, how far is read p99 above the bare network's, for the Java client and for plain reads?
3. Does that hold through a sale of 5,000 updates/s, a frozen voter and a lost machine? What saturates at twice the rates?
4. Does a power loss of one, two or all voters lose an acknowledged write or update, on the new write path and formats?

The smallest cluster for them has 6 nodes of eight cores, 12 clients of four and a hub.

## The rule for rejecting machines
Fixed before the first start: a machine is exchanged if `check-network` reports steal time over a tenth of its cores, in one check before the load. No machine is exchanged and no run is dropped afterwards.

## First rehearsal
The build was 08bda811 with LZ4 in the row files, `direct_io=true` and `log_retention_mb=1024`. The regions were 12, 70 and 62 ms apart with 0.1% loss, and TLS was on.
**It missed 10 ms by far.** The rule rejected 7 of 18 machines, and the hosts were much busier than at [the full-size run](scale-full-size.md): the bare network had p99 8.6 to 14.4 ms before the load, with one client at 73, and 7.5 to 49 later.

| step | result |
| --- | --- |
| Loading 100 million rows | 501 s. A node then had 11.8 GB of rows on disk, and 13.6 GB in its cache. Uncompressed rows would not have fitted the 24 GB of free disk. |
| Read replicas in that load | Two of three never caught up, and filled their disks: [bug 1110](bug-1110-load-overruns-read-replicas.md). From an empty disk they served after about 135 s. |
| A start of all six nodes | The cache was full after 110 to 175 s. |
| 500,000 reads/s and 15,000 writes/s, at once after the load | Read p99 549 / 399 / 254 ms |
| The same, while two read replicas still filled their caches | 122 / 565 / 103 ms, and 0.1% of the reads in `b` failed. Two clients in `a` with under 0.1 cores of steal time had 6.0 and 6.3 ms; their neighbor with 2.1 cores had 166. |
| A tenth of the reads plain, a sale of 5,000 updates/s, a freeze and a kill | 2.6% of the requests failed outside the faults, most as the sale began and as the frozen voter woke. No unit was sold twice. |
| Power loss of one voter, of two, and twice of all six nodes, under 6,500 writes and updates/s on 1 million keys | All six checks held on 6.9 million reads. No unit was sold twice, and the replicas' digests were equal. |

### Causes
1. **Peer packets.** A voter sent 31,000 to 39,000 packets/s, and 56,000 with plain reads and the sale; a read replica received 25,000. Each voter relayed every value to all five members, in segments of 982 bytes, and sent each segment twice against loss.
   Four shards double each node's writes, and [the smaller segments](bug-510-small-mtu-stops-writes.md) add a quarter. At 56,000, the host's tunnel thread was 78% busy.
2. **A starved client blamed its nodes.** With half of its cores stolen, it sent 716,000 items to other regions, while its neighbors read from the same nodes in 6 ms.
3. **The first update ran on cold code.** The warm-up had no updates, hashes or expiry. As the sale began, the nodes' gaps rose from -23 ms to between 170 and 1,600.
   With them in the warm-up, `scenarios/sale-checkout.yaml` on one machine had a worst-region p99 of 6.3, 2.6 and 2.3 ms, against 10.1, 3.9 and 4.7 before, alternating. The first pair's host was busy, and both of its runs missed in their worst window.
4. **A waking voter disturbed the others.** Their gaps rose to 750 ms, and reads failed in all regions for about 3 s.

The run with plain reads also reported 2.8 million stale reads. That was the checker: it gave a plain reply from the loaded catalog version 0, and that catalog version 1. The five examples that it kept were all of that kind, and `MergedHistoryTest` now has the case.
That run therefore says nothing about the staleness of plain reads.

## Second rehearsal
The questions: do the fixes of those four causes and of bug 1110 hold on separate machines, and what is left of the tail? Questions 2 and 3 are still open.
The rule, fixed before the start: each region starts three node machines and six client machines, and keeps the two and four with the least steal time in one `check-network`. Nothing is exchanged afterwards.

The nodes ran 6bc14ed9 with the first rehearsal's settings, and from run 5 on the clients ran b12e1bc0. Of the kept clients, the bare network had p99 7.7 to 15 ms in `a`, 5.7 to 9.3 in `b` and 14.5 to 16.5 in `c`.
The load took 603 s. A voter now sent **11,000 packets/s instead of 31,000 to 39,000**. One read replica still looped through snapshots until its disk was erased ([bug 1110](bug-1110-load-overruns-read-replicas.md)).
It then served after 94 s, and had a full cache 140 s later. All six checks held in each run that ended.

| run | idle CPUs | read p99 in a / b / c, ms | worst client: cores of steal, p99 | failed requests |
| --- | --- | --- | --- | --- |
| 1, after the load, without `b`'s read replica | halt | 110 / 25 / 73 | 2.2, 122 | 14% of the writes in `a` and `b` |
| 2 | halt | 50 / 13 / 86 | 2.2, 103 | None after the warm-up |
| 3, faults | halt | | | Three clients closed themselves: [bug 1111](bug-1111-closed-socket-ends-the-client.md) |
| 4, while `a0` filled its cache | poll | 31 / 7.7 / 14 | 0.26, 20 | 2% of the writes in `a` and `b` |
| 5 | halt | 65 / 34 / 54 | 2.1, 66 | 9% of the writes |
| 6 | poll | 389 / 94 / 10.0 | 0.20, 17 | 311 reads and 0.6% of the writes; see 1113 below |
| 7, outside its faults: a tenth plain, and the sale | poll | **9.2 / 7.4 / 13.8** | 0.27 | No read of the Java client |
| 8, twice the rates | poll | 32 / 6.7 / 22 | 0.20, 31 | 17% of the writes, and 2% of all requests in the warm-up |

In run 2, the two clients with under 0.1 cores of steal time had 4.4 and 5.3 ms. Before run 7, the bare network had 7.3 to 9.3, 5.5 to 6.6 and 5.9 to 13.6 ms.
In run 7 the start of the sale no longer showed, and updates had p50 228 / 216 / 260 ms. The frozen voter's region had p99 14.3 ms, and the killed voter's 64.5.
Plain reads had 10.0 and 26 ms in `a` and `b`, and 266 to 297 ms in the other regions while `a0` was down. In `c`, 9% of them timed out outside the declared faults. That they followed the freeze is a guess: the report does not say when.

At twice the rates, write admission saturates first. The voters' replica threads were 69 to 86% busy, and over half of each node's six running cores were idle.

### Steal time is the wait of a halted CPU
The clients used under one core, and lost up to 2.2 to steal time. A C program showed why. Steal time in hundredths of a core, two turns of 6 s each:

| machine | three threads that sleep for 0.1 ms | three threads that spin |
| --- | --- | --- |
| The worst | 122, 124 | 19, 24 |
| The next | 79, 88 | 9, 10 |
| The third | 80, 46 | 6, 0 |

So the host is slow to run a CPU that has halted, and rarely preempts one that runs. [Earlier trials](tail-latency.md) of polling had failed, probably because they polled on every CPU, which with the hypervisor's own threads exceeds the guest's quota.
`machine.sh poll-while-idle` takes a quarter of the CPUs offline, and polls on the rest. The runs set the same values with a temporary script. Runs 2, 4, 5 and 6 alternate, but only twice, and other events spoiled region `a` in both runs with polling.
It costs the host three busy cores in four, so it suits a benchmark or a dedicated quota, and is no default.

Choosing machines by `check-network` did not help: clients with 0.1 to 0.3 cores of steal time in the check had 1.3 to 2.2 under load.

### Open
- **1112: writes get `BUSY` on noisy hosts.** With `a0` down, `b0` coordinates 10,000 writes/s, which is above `WritePacer`'s floor; that floor was chosen for 8 shards. But run 5 refused writes at 5,000 a second per voter, while `c0` lagged by up to 6 s. [Its writes had probably failed over too](bug-1112-failover-exceeds-floor.md). The floor now rises after a failover, which has run only on virtual time.
- **1113: a link that becomes faster stops local reads.** In run 6, four nodes logged at once that their clock had lost 8 ms or the link from `c0` had become faster. Their gaps were infinite for about 2 s, and 2.5% of the run's reads in `a` and `b` needed a quorum. A standing queue at `c0` that drained would explain it, and [reproduces a shorter gap](bug-1113-faster-link-stops-local-reads.md) on virtual time. It is fixed there, but was not run again on separate machines.
- Plain reads go only to the voter, and so have no second copy to hedge with. `stock_routing: read_replica` was not tried.

## Third rehearsal
The questions, before the full size is borrowed: do the fixes of bugs 1110 and 1112 hold on separate machines, does a lost machine get rebuilt under load, do plain reads fare better at read replicas, and does `poll-while-idle` work as committed?
Each failure of these would spoil a run on four times the machines.
The rule, fixed before the start: 6 node machines, 12 client machines and a hub. With polling on, a machine is exchanged once if one `check-network` reports over 0.2 cores of steal time. Nothing is exchanged after the load.

The build was 5deffec6, and the cluster cost 67 core-hours. The hosts were quiet at first: the bare network had p99 3.7 to 5.3 ms without polling. The check with polling failed, since its clients started before the responders; the nodes had under 0.02 cores of steal time in it, and no machine was exchanged.
**The load took 399 s, and no read replica fell behind.** All six checks held in every run. Runs 1 to 9 measured 30 to 40 s each.

| run | idle CPUs | Java client's p99 in a / b / c, ms | plain reads' | remarks |
| --- | --- | --- | --- | --- |
| 1, at once after the load | halt | 3.7 / 7.3 / 208 | | |
| 2 | halt | 26 / 9.0 / 14 | 31 / 38 / 118 | `c0` had 2.4 cores of steal time. |
| 3, plain reads at read replicas | halt | 6.1 / 29 / 34 | 18 / 28 / 26 | Two clients had 0.7 and 1.3. |
| 4 | poll | **5.1 / 5.3 / 6.1** | 20 / 17 / 22 | No machine that was looked at had over 0.14. |
| 5, as 3 | poll | 4.7 / 6.2 / 4.8 | 20 / 5.4 / 8.1 | |
| 6 | poll | 4.8 / 5.3 / 4.7 | 24 / 21 / 24 | |
| 7, twice the rates | poll | 6.1 / 7.8 / 51 | | No read failed. 0.6% of the writes did, within 4 s. `c` had up to 465 ms for 2 s. |
| 8 | poll | 4.0 / 9.0 / 4.3 | 4.6 / 9.7 / 5.4 | |
| 9 | poll | 4.4 / 10.1 / 5.6 | 5.3 / 9.5 / 6.7 | |

No request failed in these runs except in run 7, so the fix of bug 1112 held. Plain reads were slow because [the machines ran no NTP](wall-clocks-delay-plain-reads.md). They also doubled a voter's packets, to 24,000 to 27,000 a second inbound.

Run 10 had chrony, and lasted 300 s: a sale from 10 to 40 s, `c0` frozen from 50 to 58 s, and `a0`'s machine destroyed at 80 s. A new process started at 132 s, had its snapshot at 233 s, and served at 257 s.
The Java client failed no read in the faults, with p99 4.7 ms beside the frozen voter and 9.2 beside the lost one. But the run showed three new faults:

1. **One Java client failed nearly all reads for 8 s** as the sale began, while Lettuce in the same process was fine. The first updates deoptimize about 30 methods of the client, and its I/O thread did not recover from falling behind. A pause of 150 ms on one core gave the same errors on one machine.
2. **All plain reads at the rebuilt voter timed out** from the moment that it served, with a cold cache and `direct_io`. Before that it had forwarded them.
3. **Plain reads in the healthy regions had p99 143 and 215 ms**, in bursts from the start of the snapshot on. Writes had 400 to 550 ms in the same half seconds, and the Java client's reads were not affected. That the donor's disk delays its votes is a guess.

# Node outages on real processes

## Problem

In the simulation, a read replica kept read p99 at 0.5 ms through every fault of its voter. The Java client's routing had never met real read replicas.

Unless stated, runs have one shard, one read replica per region, round trips of 12, 70 and 62 ms, 1% loss, 100,000 standard reads/s, a sale of 5,000 writes/s, and sessions.
Figures are the read p99 of the faulty node's region in its worst 10-second window, in ms. `bench` cuts a window at a fault's start and end, so one stall of 80 ms can fail it.
Each row is one run. Every promise held in every run that reached its report. No read failed while only one node was faulty, except in a first trial on a saturated machine.

## Runs

| Code | Cores | Faults | Near cache | Near region | Far region |
| --- | --- | --- | --- | --- | --- |
| 7bda485 | 16 of an idle machine | `outage-voter` | off | 67 | 65 |
| | | | on | 111 | 33 |
| | | `outage-read-replica` | on | 3.8 | 31 |
| | | `rolling-restart` | off | 36 | 27 |
| | 12 of a busy machine | `outage-voter` | off | 64 | 59 |
| 5ed69eb, third copy | 12 of a busy machine | Freeze and kill `a0`, wipe `c0` | off | 185 | 83 |
| | 32, pinned | The same, and freeze `c0` | off | 17 | 3.4 |
| | 32, pinned, tmpfs, with the skip below | | on | 2.8 | 2.4 |
| e8b4018 | 12 of a busy machine | `outage-read-replica` | off | 17 | 32 |
| | | `rolling-restart` | on | 134 | 40 |

The pinned rows differ from the first ones in both the code and the pinning; the old code never ran pinned. Neither did the three complete scenario files.
All rows from 5ed69eb on had the temporary log lines described below, and all but the one with 17 and 3.4 ms kept their data in tmpfs.
On the idle machine, six periods with a slow disk had two half seconds over 10 ms (11 and 16).

## A lost segment had no cover

While a voter was down, its read replica had a spike of 60 to 85 ms about every two seconds: one round trip. `Redundancy` left out the third copy on a busy link, because the other
stream covers a stall. With a voter down, every stream is needed. Two copies at 1% loss and about 2,300 segments/s lose one segment per stream every 4 s.

A voter now sends the third copy while another is silent for about 75 ms, does not vote, or has no usable watermark, and for 3 s afterwards. Always sending it would add half to the traffic.
Half seconds with a p99 over 50 ms in the faulty voter's region, before its return, fell from at least 15 in six outages to none in eight.
The condition on the watermark came later: a restarted voter voted about 4 s before its peers had its clock offset, and a loss in that time gave the 17 ms above.
A segment that is lost in the first round trips of an outage still stalls.

The seeds and the promise check judge no latency of this size. The simulated sale has fewer writes, which probably kept it under the rate at which the third copy is dropped.

## The shared machine

Temporary log lines gave each stall of the gate with every stream's state, and each stall of the replica thread and the flush. When a node restarted on shared cores, streams between
healthy nodes were late in both directions, mostly with no segment missing and no stall at either end. That leaves the link emulator, which relays 56,000 datagrams/s and competed with
the new JVM's compiler. `benchmarks/outage/run.sh` therefore pins every process. Timed faults also overlapped when a restart took 21 s, hence the fault kind `sequence`.

## Tried and dropped

| Guess | Change | Result |
| --- | --- | --- |
| A thawed voter's 8 s of late votes saturate the receivers | Skip an old saved entry if the cached row is as new | No spike at two wakings with it. Without it, one waking had none, and the other's began before the waking. No shown gain. |
| A recovered voter's new streams list its backlog as pending, and the peers vote again | Open the streams after the first flush | True: 370 to 1,540 entries per restart, and the peers' repeated votes fell from over 1,000 to under 500 in three restarts. But p99 was 60 ms without and 110 with it, on 12 shared cores. |

## Imported tokens

Without faults, reads in `c` with another region's token have a p99 of 33 to 37 ms if each session has its own key, and 47 to 58 ms if sessions share 50 keys; the limit is 45.
A pending write of the key that is stamped below the token may be one that the session saw, so the read waits until it is saved: up to a round trip if `c` coordinates it.
It could pass once all voters' streams have reached the token. That was not built: it changes the session proof, and gains nothing while a voter is down.

## Catching up

Single writes need about 15 minutes for 50 million rows, so `catch-up-read-replica` imports them in batches. Its one full run, in tmpfs on 20 busy cores, imported 159,000 rows/s.
The replica served 33 s after it began to recover, and no request failed after the 67 in the 10 s of the kill. The four data directories had reached 87 GB, against an estimate of 55,
so the run was stopped for lack of memory during the comparison. **Its latencies and digests are lost.**

With 10 million rows on 12 cores, `c0` was ready after 15.4 s and the digests agreed. The worst windows had 8.8, 6.5 and 10.3 ms in `a`, `b` and `c`. No run had 1% loss.

## Without read replicas

Lossless links, no sale, pinned. The limits are 22 ms in `a` and 72 ms in `c`.

| Cores | `a0` frozen, then killed | `c0` frozen, then killed | Other keys |
| --- | --- | --- | --- |
| 12 of a busy machine | 74 | 71 | 145 |
| 32, with 31 s of vCPU wait on the host | 24 | 67 | 8.4 |

In the second run no half second of either waking exceeded the limit. The first half second of each fault in `a` had 39 and 42 ms; the cause was not examined.
After `a0` returned from the kill, all three regions had spikes, and windows without a fault reached 26 ms.

`sale-freeze` on 12 cores still misses: 242 ms for the frozen node's keys, which cross a lossy link over TCP, and 25 ms for other keys, from the half second of each waking.

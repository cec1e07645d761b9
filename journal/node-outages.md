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

A voter now sends the third copy while another is silent for about 75 ms, does not vote, or has no usable watermark, and for 3 s afterwards. Always sending it would add half to the traffic. [Parity](stream-parity.md) later replaced this rule.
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

## On idle, pinned cores

All runs had 32 vCPUs, data in tmpfs, and temporary log lines for each closed gate, each stalled thread, and each group of slow reads in the client. No read failed, and every promise held.

| Code | Scenario | Near cache | Near region | Far region | Windows over 10 ms |
| --- | --- | --- | --- | --- | --- |
| 4e28e14 | `outage-read-replica` | off | 4.0 | 3.9 | 0 of 33 |
| | `rolling-restart` | on | 5.5 | 2.5 | 0 of 30 |
| | `outage-voter`, with 150 s of vCPU wait on the host | off | 171 | 59 | 3 of 36 |
| With repeated hedges, parity and the session bound | `outage-voter` | off | 63 | 74 | 9 of 39 |
| | | on | 84 | 92 | 6 of 36 |
| b42bfc4: also repeats that wait, and both write fixes below | `outage-voter` | off | 4.4 | 9.5 | 0 of 37 |

So the misses of the first two scenarios came from shared cores. The voter's had four causes: [dropped repeats](stream-parity.md), [denied hedges](client-read-replicas.md), and the next two sections.
Their gains were not measured apart on real nodes. In the last run, both groups of over 300 slow reads came with a slow disk, whose voter publishes about 1,500 votes at once.

Without read replicas, on the second code, `freeze` had 65 ms (limit 72), `dead-node` 15.4 and 69 (22 and 72), and other keys at most 2.5.

## The session bound

A voter with a slow disk publishes writes up to 600 ms after their stamp. That is below the client's aged token, so each read of the sale key waited until they were committed, at every copy.
Imported tokens had the same wait. `SessionBound` now looks at the votes instead of the stamp: a token is above W votes of whatever its session saw, and a missing vote is above its voter's last watermark.
A stream that opened after the stamp proves nothing, since the vote may have been in its predecessor.

Without faults, p99 in `c` for imported tokens on shared keys fell from 54, 55 and 56 ms to 37 in three runs; the limit is 45. A dead voter may have voted for anything, so during its outage they still take 52 to 74 ms.

The first proof was wrong, and one of 500 seeds showed it: a quorum read can commit one row of a batch with votes of its own, which the batch's coordinator never records. Batches are therefore bounded by their stamp.
One of 1,500 later seeds, at 5 of 5, found a second hole. An entry lacked only the local vote, which was being flushed. The proof took that vote for later than every clock so far, but its packet carried the current clock, and the token
equalled the bound. The bound now stays below that clock. At W = N it is not used, since nothing there shows that a wiped peer's clock will pass it.

## Two faults in the writes of a sale key

- **The client's I/O thread stalled.** Both copies answered late at the same moment, with open gates. About half of the stack samples from iterations over 6 ms were in `WriteOrder`, which scanned all sent writes of the key
  for each one that ended: quadratic in the 800 or more of a failover. It now starts at the first blocked write, and its samples fell from 35 to 3 in one pair of runs. That thread serves other shards too,
  which might explain the 55 ms of other keys in the rehearsal's freeze. But a later freeze at full size, with the hedge fixes and without this one, raised p99 only from 11 to 12 ms.
- **An extra round trip that never ended.** One run had a write p50 of 147 ms for the sale key in `c`, and 83 for all others, without a fault. A write that cannot prove its version's floor waits for a round trip, and later
  writes of its key queue behind it. Each of them then waited for a round trip of its own, so the queue never emptied. The head of the queue is now stamped as soon as its floor is known. No limit covered write p50.

## Writes while the far voter is down

They take 160 to 170 ms: 62 to `b` and back, 60 to 80 for the hold there, and the rest presumably for TCP's retransmissions at 1% loss. Without any hold they would take 74 ms and two flushes.
To come near 90, the hold would have to overlap the reply's trip, so a node in `c` would have to receive the votes and acknowledge. That makes a read replica a coordinator, and was not built.

## Also tried

| Guess | Change | Result |
| --- | --- | --- |
| A waking voter's votes for its backlog overload its peers | Vote for an entry older than 1 s only if it is still pending 30 ms later | Four wakings on 12 cores: 30 ms without, 46 with. Dropped. |

## The catch-up, again without a report

`catch-up-read-replica` at b42bfc4 had a limit of 10 minutes, which assumed an import of 3 to 5. The host made the vCPUs wait for 3,244 s, the import took 476 s, and the run was stopped 70 s after it.
270,961 reads and writes had failed, all before second 360; when and why is not known. Allow 15 minutes, and keep the output.

With 10 million rows on 12 shared cores, no read failed after the warm-up, `c0` was ready after 31 s, and the digests agreed. But 10 of 36 windows missed. The worst, 138 ms in `c` and 42 in `a`, came in the first
3 s of the import, with gates closed for up to 432 ms behind pending entries; uncompiled code is the guess. From the voter's return on, the worst was 15 ms.

## The stock clients' test on two cores

`stockClientsReadThroughRollingRestart` failed once on two cores of a machine that other work kept busy: three reads of one region missed the 1 s deadline together. The nodes' logs were not kept.
With the delayed readiness it passed twice on the same cores, once beside six spinning processes. The test is unchanged, and the cause is not confirmed.

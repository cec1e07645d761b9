# Bug 1461: a rebuild overloads its shard (partly fixed)

**Found by** [a run at full size](scale-four-shards.md#bug-1461-a-rebuild-overloads-its-whole-shard), in which a rebuild failed its shard's reads in all regions, three times for 25 to 40 s.
Models that reviewed the design and tested its limits then showed three mechanisms on one machine. In each, the reaction to an overload added load to it. None is proven to be what happened in that run.

## 1. Lagging voters forwarded to each other

With one voter down, each survivor's lag depends on the other alone, so both become `DEGRADED` together. Both then forwarded their plain reads and writes over the link that made them lag: `b0` answered 200 of 200 reads sent to `a0`.

A node now forwards by choice only while it reports `DEGRADED` and another copy reports `READY`. Writes go only to a voter in a strictly better state. So no two copies forward to each other.
`CopySurvey` gives the I/O threads the links' states, and probes only while the local copy is slow. A link without a recent probe counts as ready, since most faults affect one copy.
Letting the router refuse such a request was rejected: every read of a degraded shard would have crossed two threads before its local answer.

The Java client's router needed no change. It ranks a degraded local copy above a degraded remote one, fails over only to a ready copy, and has a budget for hedges.

## 2. Loss multiplied the packets

Two bursts of loss within 30 s made a stream send each segment four times for 30 s, whatever had caused them. Copies save one round trip per burst.
They now start once those round trips exceed 0.5% of the time by 100 ms, and end at most 10 s after the last burst. Bursts beside a standing queue or heavy loss do not count.

`LinkSimulation`, 70 ms, 5,000 writes/s, 120 s, one seed. Cells are packets/s, and the share of time for which the watermark is over 10 ms late.

| Link | Before | After |
| --- | --- | --- |
| An outage of 6 ms every 0.5 s | 6,741; 0.12% | 6,741; 0.12% |
| Every 2 s | 6,536; 0.12% | 6,386; 0.23% |
| Every 8 s | 5,583; 0.23% | 4,992; 0.41% |
| Every 20 s | 3,847; 0.23% | 1,893; 0.35% |
| 5% loss in bursts of 20 | 6,800; 2.5% | 6,800; 2.5% |
| A limit of 1.6 times the packets, and two outages | 1,684; 0.94% | 1,669; 0.48% |

Where another flow fills the queue twice a second until it drops, ignoring those bursts takes 2,104 instead of 6,702 packets/s, and is late 61% instead of 50% of the time.

## 3. The snapshot did not yield

This section describes the first pacer, which [a second one](#the-second-pacer) has replaced. The snapshot's only brake was the donor's I/O threads. `TransferPacer` now limits the sum of a donor's snapshots, replays and repairs. It starts at 8 MB/s and grows sevenfold per second.
During congestion it sends at 30% of its rate, and lowers that rate by 15% every 200 ms. It then grows slowly at first. The changes of a slot move are not paced, since its handoff waits for them.

| Signal | Where | Why the others miss it |
| --- | --- | --- |
| For 50 ms, all packets to a member have met a queue of over 4 ms plus four times the jitter | Donor | |
| Two probes of a forwarding link in a row took three round trips and 20 ms | Receiver | With a queue per flow, datagrams pass while a forwarding link gets a fifth of the capacity. |
| The snapshot's frames are 150 ms late on all connections | Receiver | Socket buffers hold seconds of frames, and keep the link full after the donor has slowed down. |

The receiver sends a `CongestionNotice`, which a donor of release 0.3.0 skips. Congestion that lasts down to 1 MB/s has another cause, and is ignored for 30 s.

**Wrong guess:** that the donor's own packets would show every full link. The finder's script caps region `c`'s links at 100 Mbit/s in the emulator, which shares them by flow. Of 60,000 forwarded reads, one run each:

| Signals | Failed |
| --- | --- |
| The donor's own packets | 51,273 |
| And the forwarding link's | 17,139, in the first 7 s of the overload |
| And the frames' age, with 30% instead of 50% during congestion | 0 in two runs; the slowest took 425 and 803 ms |

### Bug 1700: the first fix throttled healthy links

The first version also took a rise of the loss for congestion, ignored jitter, and stayed at its lowest rate for as long as the signals came. A model that tested it found that 20 ms of jitter, or 1% loss in bursts, held a catch-up at 1 MB/s: 80 MB took 98 s.
The loss signal was removed, since it had not helped under a limit without a queue. The node now serves after 10 s in both cases, as it did without jitter.

## The whole fault on one machine

`network/rebuild_overloads_capped_nodes.py` runs three voters on four cores, without link delay or read replicas. It limits everything that a node sends to 1.5 times what the busiest one needs, and rebuilds 160 MB.

Read p99 in ms, one run per figure, on a machine with other load. The first fix had only the donor's signals, and the queue was then on the node's own device.

| Limit | Build | At the donor | At the other voter | Rebuild, s |
| --- | --- | --- | --- | --- |
| Bytes, no rebuild | First fix | 2 | 2 | |
| Bytes | 0.3.0 | 9,782 | 86 | 39 |
| | First fix | 32, 14 | 12, 11 | 71, 52 |
| Packets | 0.3.0 | 6,754 | 296 | 26 |
| | First fix | 444, 992 | 55, 63 | 43, 46 |
| Packets, without a queue | 0.3.0 | 17,247 | 43 | 30 |
| | First fix | 45,828 | 25 | Over 150 |
| Bytes, with the queue outside the host, as the script has it now | After bug 1700 | **2,402** | 48 | 47 |

The last row differs from the first fix in both its build and its queue, and is traced [below](#the-second-pacer).
Release 0.3.0 was not run with that queue.

**It does not reproduce the failed reads of the full-size run.** On release 0.3.0 the donor's clients wait for seconds, which an application would see as timeouts, and the other regions slow down. No read got an error.

With five times the writes and half the reads, the streams to the rebuilt node took the whole headroom by themselves. The first fix fell to its lowest rate, read p99 was about 100 ms, and writes waited for seconds.
In one such run the fetch changed its donor at 51%, and started again from nothing.

## Cost

A rebuild on a capped link takes 1.3 to 1.8 times as long. By calculation, each catch-up needs 1.6 s to reach 100 MB/s. A large rebuild on free links was not measured.

## The second pacer

The 2.4 s were traced with a log of the rate and the signal. **Wrong guess:** that the pacer ignored lasting congestion there. It never did.
The signal was on in 16 of 199 samples, while the rate was 5 to 10 MB/s on a link with about 4 to spare. The donor's client connection was the flow that gave way, so the queue mostly stayed below the signal's limit and the replies piled up in the donor.
That host's TCP uses BBR. With CUBIC to the clients, as the docs advise (`--cubic`), the same build had 118 ms.

| Change | Why |
| --- | --- |
| During congestion, transfers always send 1 MB/s. | The pause is the test of the cause: a queue of their own drains. A delay that outlasts it becomes the link's base delay within 10 s. Nothing is ignored as a whole any more. |
| The rate falls in proportion to the congested time, for at most 0.5 s at once. | It settles where the signal is on for 13% of the time. A short unrelated signal costs a few percent instead of 15. |
| If the rate still falls to 1 MB/s, reductions become a quarter as strong. | The signal does not respond to the rate. The tolerated share rises to 37, 70 and 88%, and returns over minutes. |
| The signal starts at 3 ms plus three times the jitter, and ends at half of that. | A queue that never drains would raise the base delay. |
| Replies that wait for room in a client's socket are a signal. | Under a packet cap the delay swung between 1 and 45 ms, which looks like jitter. |
| Notices and reply backlogs that last for 5 s are ignored for 25 s, each by itself. | A slow reader or an overloaded forwarding link must neither stop a rebuild nor hide the other signals. |

Read p99 at the donor in ms, and the rebuild's seconds. Each pair is one run on five cores, or with a star on three. The earlier build's run with 118 ms overlapped a compilation.

| Limit | Before | Without the reply signal | With it |
| --- | --- | --- | --- |
| Bytes, BBR | 2,114; 48 and 698; 52* | 17; 67 | 24; 50 and 81; 55* |
| Bytes, `--cubic` | 118; 53 | 14; 49 | |
| Packets, `--cubic` | 1,782; 39* | 2,858; 42 | 28; 54 and 21; 41 |
| Packets without a queue, `--cubic` | | 23,277; 36 | **34,436**; 60 |

In the run with 81 ms, the other voter had 62, and packets were up to 176 ms late before the rebuild.
That run and those with 24 and 21 ms have the final limits of the signal. The other new runs had twice the jitter, and ended the signal at a quarter.
With those, the emulator's 20 ms of jitter, which changes slowly, held the signal for up to a second: 550 MB took 22 s. With the final ones, 506 MB took 8 s.
At 5 ms of jitter, and at 1% loss in bursts of 20, a node that had missed 80 MB served after 5 and 7 s.

In `TransferPacerTest`'s model of a free link of 125 MB/s, an unrelated signal for 5, 10, 20, 33 and 50% of the time leaves 105, 98, 70, 42 and 39 to 46 MB/s over ten minutes.

Not built: a signal from the mean delay, which needs periodic pauses and would be on for much of the time on noisy hosts.

### A slow fetch could start again for ever

- A donor renewed the pin on its log every 1,024 rows. By calculation, at 1 MB/s with rows over 7 KB the pin could expire, and the replay then be refused. It is now renewed every 128 KiB. That has no test.
- After a failure, the donor asked again for all slots that were older than a short replay. The receiver now keeps those that the donor's log still reaches.

## At full size

[A second run](where-the-time-goes.md#faults-at-full-size) failed no read of the shard during a rebuild. The first run's failures had the shape of [bug 1900](bug-1900-stall-collapses-a-shard.md), which needs no rebuild.

## What stays

- A read p99 of 10 ms is not met during a capped rebuild: the donor's clients had 21 to 81 ms with the final build.
- **Under a limit that drops packets without a queue, the donor's only client connection falls behind for good.** It got half of its replies, and its backlog stayed while the transfer fell to 1.3 MB/s. No signal precedes the first loss there.
  It needs no rebuild: in a control run with one pause of 0.3 s, both remaining voters had a p99 of 9 s.
- An unrelated signal for almost exactly a tolerated share of the time holds the rate where it is.
- On a link with a queue per flow, other members' streams are not protected. The destination of a slot move sends no notices.
- A failed fetch loses the slots that are older than the donor's log.

**Tests.** `SlowNodeTest.readsLeaveADegradedVoterOnlyForAReadyOne`, `ForwarderTest.surveyFindsNoBetterCopyWhileAllAreDegradedOrSilent`, `RedundancyTest`, `CongestionSignalTest`, `TransferPacerTest`,
`QueueDetectorTest`, `BacklogDetectorTest`, `AvailabilityTest.queueAtARecoveringReplicaSlowsOnlyItsDonor` and `CatchUpTest.interruptedSnapshotKeepsItsSlotsAfterManyWrites`.

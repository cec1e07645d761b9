# Plain reads beside stalls

## Problem

While one voter was starved, paused, frozen or restarted, plain reads took up to 195 ms in every region (bugs [850](bug-850-backlogged-voter-delays-plain-reads.md) and [1401](bug-1401-late-vote-delays-plain-reads.md)).
At full size, on machines that stall all the time, their p99 was 162 to 239 ms.

## Trace

A temporary patch classified each plain read that waited over 7 ms inside a node: by its longest wait, and for a [due time](due-times.md) by the width of its bounds, the coordinator, the known votes and the silent voters.
Replies that only queued behind such a read are not counted, so a count of 14 can stall a shared connection 14 times.

Real processes at 91660b89: `scenarios/slow-voter.yaml` at 40% of its rates, on 12 cores, with reads at the read replicas. Each cell has the reads at healthy nodes, and their mean and longest wait in ms.

| Cause | Starved | Paused repeatedly | Frozen | Slow disk | Restarted, 39 s |
| --- | --- | --- | --- | --- | --- |
| 1. Wide bounds of a due time | 39: 8, 11 | 38: 63, 172 | 47: 13, 34 | | 6,406: 20, 66 |
| 2. A silent voter may have voted, and the other vote is late | 6: 8, 8 | | 273: 29, 71 | | 643: 20, 56 |
| 3. A pending entry, or a version that another read has forced | | | 59: 54, 79 | | 214: 43, 82 |
| 4. A late watermark of one of the two remaining voters | | | 1,117: 12, 42 | | 7,390: 17, 49 |
| A late vote of a voter that is heard, or a late thread | 53: 10, 30 | 16: 11, 20 | 11: 8, 9 | 51: 9, 12 | 81: 8, 12 |

On virtual time, `StalledShardRun` freezes one random member at a time for 5 to 100 ms, about seven times a second. Plain reads **at the other members** had a p99 of 106 ms with read replicas, and 126 ms without. Cause 1 was most of that.

## Causes and changes

| Cause | Change |
| --- | --- |
| A stalled peer samples this replica's packets late. Its report then falls, as after a stop of this replica's clock. Every due time in flight was moved earlier by that fall, for good. | The fall moves no earlier bound if another member has had a timely exchange since (`DueClockUpdater`). |
| A late packet may follow a stop of its sender's clock, so it widened the upper bounds by its delay, for good. | The next timely packet converts them again, and a recovered report the lower bounds (`DueTimes.narrowWideBounds`). |
| `ClockConfirmation` passed over a voter after 77 ms of silence. For a round trip after the stall, that voter's entries then had no lower bound. | A replica with plain reads waits for it as long as it is reachable. |
| With one silent voter, a read assumed W mature votes, even if that voter was the coordinator and so only one of them. | `DueTime` counts the voters one by one. |
| A silent voter may have voted, so any delay of the other vote delayed reads. | The coordinator *defers* the silent voter's vote by the length of its silence, at most 250 ms (`VoteDeferral`, feature level 3). This replaces the lead by the longest recent delay of a vote. |
| After a pause of the nearest voter, due times relied on the far one, and the other way round. | For 5 s after any pause, they cover one voter more than a write needs (`DueTimePolicy`). |
| A read kept waiting for the version that it had selected, although later watermarks showed that it was not due. | It selects again at each check. |
| A far read replica's watermarks had a margin of about 5 ms. Beside a silent voter, it depends on both others. | After a delay of up to 120 ms, a copy with plain reads asks for that much more hold, at most `busy_hold_margin_ms`, for 15 to 30 s (`StallMargin`). |
| A quorum reply carried a write before its coordinator's flush. That write then got no due time. | A reply leaves out such a write while its client waits, unless the request reserves the key. |
| A restarted voter relayed an old entry with wide bounds, and a read selected that instead of the same, settled version. | The settled one wins. |

## Why reads stay linearizable

The argument of [due times](due-times.md) needs one instant T per write, at which every copy that proves a read has it. Each copy may use any lower and upper bound of T.

- **Counting by voter.** T is not before the Wth maturity. A vote that has not arrived matures after its own voter's watermark, whatever the other voters do.
- **Deferral.** T is now the later of the due time D and the Wth maturity, where a deferred vote matures no earlier than D plus the delay. That only makes T later, so every copy still has the write by then.
  The voters and the delay travel in every record that carries D, so a copy that knows D knows them. A copy that does not know D waits one hold after the installation; the coordinator reports the lead plus the delay as its hold, and keeps that within `max_hold_ms`.
  The coordinator acknowledges only after T. If the deferred voter returns and the other one dies, the write takes effect at D plus the delay.
- **Converting again.** That equals applying the record later, which a backlogged stream does anyway. A lower bound is converted again only while the watermark that preceded it is convertible, so it hides no stop from `ClockConfirmation`.
- **Selecting again.** That equals a read whose thread was slow between its gate and its selection.
- **Quorum replies.** A write that no peer has and no disk holds is not committed. Its client has no outcome yet, so the write could as well still wait for its stamp.
- **The refuted fall.** While it lasts, it still counts in every watermark, and in every bound that is converted. A stop of this replica's clock raises the samples of every running peer, unless a delay of the same length hides that; it also lowers every peer's sample of each later packet.
  So a timely exchange with another member, after the packet that the peer echoes, can miss a stop only if that member's clock stopped equally, or an equal delay hides it for one more round trip. With five voters, two members are required.

## Gains and costs on virtual time

`StalledShardRun`, three seeds of 10 s each, with 2 ms of jitter and 0.1% loss. Each cell has the share of reads over 10 ms at the members that were running, and their p99 in ms. The changes are cumulative.

| Faults, with / without read replicas | 91660b89 | Narrow bounds, counting by voter | Confirmation, deferral, lead, selecting again | Margin, quorum replies |
| --- | --- | --- | --- | --- |
| One stall of 5 to 100 ms at a time | 6.3%, 106 / 10.2%, 126 | 2.8%, 65 / 6.7%, 97 | 0.13%, 5.6 / 0.77%, 5.2 | 0.00%, 5.4 / 0.00%, 3.8 |
| Such stalls may overlap | 6.4%, 106 / 11.3%, 142 | 3.4%, 72 / 5.4%, 105 | 0.68%, 6.7 / 1.6%, 19 | 0.08%, 5.6 / 0.23%, 4.1 |
| `a0` runs for 1 ms in 200 | 10.9%, 127 / 11.5%, 129 | 2.9%, 119 / 6.2%, 82 | 1.2%, 13 / 3.5%, 37 | 0.52%, 6.3 / 0.41%, 4.3 |
| `c0` is down, and flushes stall | 1.4%, 22 / 1.2%, 19 | Not run | 0.05%, 5.4 / 0.01%, 3.5 | Not run |
| Write p50 in a and c, with overlapping stalls and read replicas | 157, 238 | 161, 235 | 112, 163 | 178, 229 |
| The same without a fault | 103, 155 | Not run | Not run | 103, 169 |

So the margin costs writes about 65 ms on machines that stall, and `busy_hold_margin_ms=0` turns it off. The far region's 14 ms without a fault were not traced; on real processes they were 5 to 10 ms.

## Real processes

`scenarios/slow-voter.yaml` at **a fifth of its rates**, with 100,000 keys, on 12 cores of a shared machine: one core per node. At 40%, windows without a fault already had 10 to 15 ms. Old and new builds alternated, both with the trace.
Each figure is the p99 of the worst 10 s window during the faults, in ms. Every run kept every promise.

| Reads at | 91660b89: regions a and b | Region c | With the changes: a and b | Region c |
| --- | --- | --- | --- | --- |
| The read replicas, three runs | 197, 140, 154 | 19, 25, 39 | 8.9, 7.1, 7.3 | **44**, 7.6, **10.5** |
| The healthy voters, two runs and three | 651, 177 | | **16.5**, **19.6**, **11.8** | |

The 44 ms were one read that met a repeated entry, which was fixed afterwards. The 10.5 ms were the first late watermark while `c0` was frozen.
Write p50 in a and c was 105 and 156 to 157 ms before, and 112 to 117 and 161 to 167 afterwards, outside the faults.
At the voters, windows without a fault also had 11 to 14 ms. The last three of those runs had 17 cores, and the new build's two had no trace.

Three runs at 40% of the rates, on 17 cores and without the trace, had 48, 10.2 and 9.1 ms at the read replicas; the old build had 108 in one run on 12 cores. The first one also had a backlog of 1.5 s from the warm-up, and half seconds with up to 126 ms after `c0` had returned. Neither was traced.

**At the full rates, on all 32 cores,** two runs of c8fa321d with the trace had these worst windows at the read replicas. There was no time for a third. 94ced6fb had 195 ms.

| No fault | Starved | Paused repeatedly | Frozen | Slow disk | Restarted |
| --- | --- | --- | --- | --- | --- |
| 7.1, 6.4 | **16.4**, **15.5** | 6.7, 5.7 | 6.3, 6.4 | 6.0, 5.9 | 7.2, 6.3 |

## What failed on the way

| Attempt | Result |
| --- | --- |
| Deferring every silent voter by 250 ms | In one run on real processes, a read replica waited 250 ms again and again just after a restart. Its trace fits a short stall of the deferred voter while the restarted one's votes came late. The delay now equals the silence so far. |
| A margin for stalls of any length | A voter that ran for 1 ms in 200 made every write 60 ms slower, and saved none of its own reads. Stalls over twice the cap are now ignored. |
| Slower writes beside forwarded reads | An aged token covered writes that were not due yet, and its reads waited for them: p95 rose from 13 to 30 ms. That token is now at least 250 ms old, instead of 125. |

## What remains

- **The starved voter misses the target.** Every wait over 25 ms in that fault was for a write that it coordinated, with wide bounds, and mostly without its own vote at the reader: up to 45 ms, at all three read replicas at once.
  So the readers had these bounds only from the other voters' votes. The likely cause is that those voters relay bounds which they converted from a late packet, and send nothing when they narrow them. A notice with the narrowed bounds was not tried.
- Reads at the stalled node itself wait for the stall. After one of over 50 ms, they can wait another 60 ms, since its peers' packets say for a round trip that they do not hear it.
- The first delay of a needed watermark in 15 to 30 s makes reads wait, as does the first lost packet of a new link beside a silent voter.
- A plain read that falls back to a quorum still selects the newest version, and waits up to a whole write for it.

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
| A late packet may follow a stop of its sender's clock, so it widened the upper bounds by its delay, for good. | The next timely packet converts them again (`DueTimes.narrowLateBounds`). |
| `ClockConfirmation` passed over a voter after 77 ms of silence. For a round trip after the stall, that voter's entries then had no lower bound. | A replica with plain reads waits for it as long as it is reachable. |
| With one silent voter, a read assumed W mature votes, even if that voter was the coordinator and so only one of them. | `DueTime` counts the voters one by one. |
| A silent voter may have voted, so any delay of the other vote delayed reads. | The coordinator *defers* the silent voter's vote by up to 250 ms (`VoteDeferral`, feature level 3). This replaces the lead by the longest recent delay of a vote. |
| After a pause of the nearest voter, due times relied on the far one, and the other way round. | For 5 s after any pause, they cover one voter more than a write needs (`DueTimePolicy`). |
| A read kept waiting for the version that it had selected, although later watermarks showed that it was not due. | It selects again at each check. |

## Why reads stay linearizable

The argument of [due times](due-times.md) needs one instant T per write, at which every copy that proves a read has it. Each copy may use any lower and upper bound of T.

- **Counting by voter.** T is not before the Wth maturity. A vote that has not arrived matures after its own voter's watermark, whatever the other voters do.
- **Deferral.** T is now the later of the due time D and the Wth maturity, where a deferred vote matures no earlier than D plus the delay. That only makes T later, so every copy still has the write by then.
  The voters and the delay travel in every record that carries D, so a copy that knows D knows them. A copy that does not know D waits one hold after the installation; the coordinator reports the lead plus the delay as its hold, and keeps that within `max_hold_ms`.
  The coordinator acknowledges only after T. If the deferred voter returns and the other one dies, the write takes effect at D plus the delay.
- **Converting again.** That equals applying the record later, which a backlogged stream does anyway. Only upper bounds are converted again: a lower bound from before an echo could hide a stop from `ClockConfirmation`.
- **Selecting again.** That equals a read whose thread was slow between its gate and its selection.
- **The refuted fall.** It still counts in every watermark, and in every bound that is converted afterwards. A stop of this replica's clock raises the samples of every running peer, unless a delay of the same length hides that; it also lowers every peer's sample of each later packet.
  So a timely exchange with another member, after the packet that the peer echoes, can miss a stop only if that member's clock stopped equally, or an equal delay hides it for one more round trip. With five voters, two members are required.

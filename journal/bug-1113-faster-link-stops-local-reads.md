# Bug 1113: one link that becomes faster stops local reads

Open. It gives no wrong answer. It was seen in [a rehearsal](scale-one-shard.md#open).

## Reproduction
On virtual time, with round trips of 12, 70 and 62 ms, the link from voter 2 to voter 0 had an extra delay that ended at once. Voter 0 got a tagged `CGET` every 10 ms. One run each:

| Extra delay | Its duration | Reads at voter 0 afterwards |
|---|---|---|
| 5, 7 or 8 ms | 3 s | All local |
| 10 ms | 0.2 s, too short for a new measurement | All local |
| 10 ms | 0.6 or 3 s | By quorum for 150 ms |
| 40 ms | 3 s | By quorum for 160 ms |

Voter 1, whose links did not change, kept reading locally after the 10 ms step. `FasterLinkTest` has the steps of 5 and 10 ms.
The rehearsal's 2 s were not reproduced. A new measurement needs stable samples for a round trip plus 150 ms, so jitter on busy hosts may explain them; that is a guess.

## Cause
`PeerClock` adopts the slower link's samples. When the delay ends, a sample rises by more than `MAX_SPEEDUP_NANOS` plus the tolerance, exactly as after a stop of the local clock. `PacketReceiver` then calls `discardHorizon`, which discards the offsets of all peers.

## Can the other links tell the two apart?
This is reasoning only; nothing was built.

**Their arriving packets cannot.** A stop raises the samples of every link, but a second link shows no rise if its packets queued during the stop, if its next packet has not arrived, or if its peer's clock stopped too. A queue is the usual result of a pause, so the evidence fails just when it is needed.

**Their echoes probably can, but only later.** Take a packet that this node sends after the rise. A stop lowers the peer's sample of it, and a queue lowers it further. So an echo that matches the adopted report speaks against a stop, and `PeerClock.recordEcho` already relies on that.
The node would still have to withdraw every claim at the rise. It could then keep the other peers' offsets, and use each again once that peer's echo confirms it: after a round trip and a heartbeat, without the 150 ms of stable samples. The faster link would still be measured again.

Three things need a proof or seeds first:

- An echo also matches if the outgoing link became faster by the length of the stop, or if both clocks stopped. A pause lets the node's outgoing queue drain, so the first is no mere coincidence. Today the rise on another link catches those cases, and this change would give that up.
- `dueClockUpdater.recordClockStop` and the pause of writes would need the same reasoning.
- Local reads may need the faster link's watermark anyway, which would leave little gain.

The guard is unchanged.

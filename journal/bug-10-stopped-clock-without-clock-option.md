# A stopped clock, and a client without `CLOCK`

Known from the simulation, which exempted it, and shown on real processes by a model tester. A node was suspended for 2 s with its clocks, and got requests before any
peer packet. `SET` got `OK` and lost to an earlier write, and a read at confidence 1 was stale.

## Cause
The stamp and the horizon both extrapolate the peers' clocks with the local one.

## Writes: fixed
An acknowledgement needs the peers anyway, so `StampVerifier` checks the stamp afterwards. Each of N-W peers must give one of three proofs:

- **Its clock.** The arrival time of a packet that was sent after the stamp shows that the peer's clock had not passed the stamp.
- **Its offset.** That has not changed since 500 ms before the stamp, so any stop was the peer's too. This serves when the peer that set the stamp has fallen silent.
- **Its stream.** The stream is applied up to a point after the stamp, and has brought no higher version of the key.

[Bug 138](bug-138-slew-fails-contended-writes.md) added a fourth proof, which all peers give together.

A proof usually arrives with the vote. It is taken at once: checked only at the acknowledgement, a slew during the hold failed 1 to 3% of a scripted run's requests. Without one the write gets `UNKNOWN` at its deadline: in the tester's script, 5 of 5 times. A batch has many keys, so it is stamped only after a
round trip, which its staging usually includes.

| option | verdict |
| --- | --- |
| Only the clock | A link that has just become slower looks like a stop, so every write in flight would fail. Not built. |
| Stamp the write again | It could appear twice, the second time above a later write. Not built. |
| Compare with the peer's current shard offset | 20 of 571 seeds failed for availability. In the 16 that were traced, the offset had risen after the stamp; 15 of them showed [another bug](bug-36-version-clock-lead.md). |
| **Compare with its lowest recent offset, which no mature vote exceeds** | 2,000 seeds pass, now with version order checked for such clients. |

A second model tester broke the first fix in two ways:

- **A peer's later suspend** made the echo of a much later packet look timely, and the write was lost in 6 of 6 trials. The peer had taken its own stop for a faster link, since its queued packets
  revealed it gradually. The lowest offset now serves only for packets sent within 30 ms of the stamp; for later ones, the peer's shard offset must not have stepped.
- **Writes of other keys** were acknowledged with versions 1.2 s too low. The stream now proves nothing once the local shard offset has stepped by 20 ms since the stamp.

## Reads after a suspend that the kernel sees: fixed
The [interval clock](interval-clock.md) includes the suspended time, so such a suspend is now an ordinary pause. `read_after_suspend_is_stale.py` fails at e6180f52, and passes now.

The simulation used to check the reads after any resume as if at confidence 0, and skipped staleness altogether in such seeds with near caches. The first exemption now applies only where every clock stops, and the second is gone.

## Reads after a stop of every clock: no fix short of a round trip
Take two runs in which a node has just applied a watermark that reaches 5 ms ahead, and a `GET` arrives 1 ms later by its clock. In the first nothing else happens. In the second the
machine is suspended in between with all its clocks, no packet is delivered, and the other two voters acknowledge a write of the key. The node's memory, clocks and input are the same in both,
so it acts the same. If it answers locally in the first run, it is stale in the second. It can be right in both only by waiting for a peer's answer to something that it sent after the
request arrived. That is `QUORUM`, which the 10 ms budget rules out as a default.

`CLOCK` makes the inputs differ, and `QUORUM` needs no clock. The stale answers end at the first fresh packet from a peer whose clock did not stop, or when the horizon passes.

For writes, these cases are left by reasoning. Two voters are suspended one right after the other, and [both stops are short](bug-300-successive-short-suspends.md).
And after a short stop that [a growing delay hides](bug-127-version-order-across-keys.md), version order holds only per key.

## Tests
`VersionOrderTest.writeStampedByAStoppedClockIsAcknowledgedOnlyIfItWins` and `writeOverLinksThatJustBecameSlowIsAcknowledged`. `reproductions/read_after_suspend_is_stale.py --every-clock` shows the reads.

## Cost
Reasoned: a hash table operation per write and per received row. When all links out of a node suddenly become slower, its writes of about one round trip can get `UNKNOWN` if another region
overwrites their key meanwhile. A batch that is not staged takes one more round trip.

In a model tester's run with six writers per region on one key, each sudden slowing of c's links gave 6 `UNKNOWN` replies, and none at 9bc03b84.

## A check that was stricter than the promise
Seed 92001121, one of 1,300 new seeds at `12465286`, reported a stale read by watermark. Two voters had stopped all their clocks for the same 142 ms, and the reader's link to the third was cut.
That is the case above, in which no packet can reveal the stop. The simulation ended its exemption at the first packet from any peer, whereas the guarantee names a peer that kept running.
It now ignores the packets of a peer whose stop ended at the same instant. The seed takes the same course and passes.

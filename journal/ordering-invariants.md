# Ordering rules as structure and assertions

## Problem

At N = W = 3, a flush of over 256 entries followed by a stall gave stale reads on path `watermark` in 16 of 20 heartbeat phases.

A pending entry gates reads only from the time at which it can have been acknowledged. At W = N that time is infinite until the local vote, and "now" from then on.
Readers learned of that change from the gate snapshot, so a rule, written only as a comment, said: publish the snapshot before any vote is sent. `poll` kept it
by the order of its lines. `GroupCommit.reportInSteps` later cast votes from a timer, which runs after the snapshot and before the packets.

Reading for other ways that a vote leaves showed a second one: a quorum reply carries the vote too, and a full packet is sent before the next poll. It was not reproduced.

## Options

| option | verdict |
| --- | --- |
| Remove `reportInSteps` (last in 72d2396). It never showed a gain on real nodes. | Done, but it leaves the rule for the next change to break, and the quorum reply. |
| Publish a snapshot before every packet | An allocation and an estimator refresh per packet, and still a rule. |
| **Let readers see an advanced gate at once** (`EntryTable.hasAdvancedGates`) | Chosen. One more load of a line that is never written at W = 2. The rule is gone: an old snapshot stays right. |

The other gates need no snapshot: a new entry's gate is the horizon at its arrival, which no earlier snapshot exceeds.

Removing `reportInSteps` broke the simulated stall of all disks at 70,000 writes/s: about 30 reads took 15 ms, because the flush's votes queue at the pacer ahead of the next watermark.
The voter knows that burst in advance, from the bytes that wait for its disk, so it now extends its promise by their sending time, as it already did for idle heartbeats. The test passes unchanged,
and no vote is cast from a timer. The effect on real nodes was not measured.

## What is asserted

`Invariants.checkInvariant` stays on in production, and a violation reopens the replica. It checks that an entry is visible or gates every read before the local vote, that only
a recovered replica votes, that a vote's clock exceeds every earlier watermark's, that an acknowledged write has W votes, that versions are unique, and that an entry becomes visible once.

Such assertions were useless in `PacketReceiver`, which caught `IllegalArgumentException` around decoding and state changes alike. It now decodes the whole packet
and then applies it, so a truncated packet also no longer takes partial effect.

## Old peers

`BatchSplitter` and the packet numbers that marked a release with batches (last in 72d2396) are gone. The peer protocol version is 3.

# Bug 344: a destination whose clock leads purges past recent cursors (partly open)

**Found by** a model's reading of the code, and confirmed in a scripted simulation.

**How it showed.** The destination's clocks led by 60 s, at a retention of 10 s. Within 2 s of the move, its purge bound was above a source clock that was under 6 s old. The simulation has no changes feed; `MovedChanges` and `ChangeReader` report a cursor below the bound as expired.

**Cause.** The handoff clock and cursors are in the source's time, and the purge candidate is in the destination's.

**Fix.** The purge also waits for one retention after the stamp of the opening, which is in the destination's time.

**Open.** At a move to a shard that has purged before, a cursor's lifetime is shorter by the lead, and the reader gets the explicit error. The same holds if the destination begins to give slots away within that retention. Cursors would need a separate bound for each period of ownership. Stepping the source's clock to the destination's was rejected: it spreads a wrong time, and does not help once the source is removed.
The [interval clock](interval-clock.md) does not help either, by reasoning: the lead comes from a majority of wrong wall clocks, and the purge bound has passed the cursor before the move begins.

**Test.** `LeadingDestinationTest`, with an expected failure for the earlier purge.

**Cost** (reasoned). The first purge after a move is later by the lead.

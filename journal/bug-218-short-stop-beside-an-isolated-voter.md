# Bug 218: after a short suspend, a write lost to an isolated voter's `UNKNOWN` one

**Found by** a scripted simulation, in the search for [bug 215](bug-215-short-stop-at-full-quorum.md) at 2 of 3. Not run on real processes.

**How it showed.** The links out of a were cut, and c was suspended with its clocks for 30 ms. A write at a got `UNKNOWN` after 9 ms. The next write, at c, got `OK` and was replaced when the cut healed.

**Cause.** b's stream [proved the stamp](bug-10-stopped-clock-without-clock-option.md), but no stream could hold a's write. Only a step of the shard's clock voided that proof, and a stop of under 20 ms plus a one-way delay makes none.

**Fix.** That of [bug 127](bug-127-version-order-across-keys.md): a stop that both directions of a link show voids the proof too. Any other stop of over 50 ms needs [a proof from every peer](bug-220-slew-confirms-low-stamp.md). Shorter ones that a delay hides remain, and have that bug's expected failure.

**Test.** `VersionOrderTest.resumedNodeAcknowledgesNoWriteBelowAnIsolatedPeersUnknownOne`

**Cost.** Reasoned: the writes around such a stop can get `UNKNOWN`.

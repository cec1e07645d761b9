# Bug 2423: a one-way cut at the sequencer failed updates

**Found by** varying the cut of [bug 2422](bug-2422-cut-link-gives-updates-unknown.md). It gave no wrong answer.

**How it showed.** Three of the four one-way cuts at the sequencer failed updates in all 50 runs each, up to 245 of 2,000, with `UNKNOWN` or `UNAVAILABLE`.

**Cause.** A voter that still heard its peer learned only after 500 ms without an echo that the peer did not hear it. Until then it forwarded attempts into the cut, and reported no penalty, so that others selected it.

**Fix.** Each status already lists the voters that its sender hears. A link now counts as cut once the peer's statuses have lacked this voter for a round trip and 30 ms. After a stall of this voter, they lack it for only a round trip. The list itself keeps its meaning, so two voters cannot keep each other off it.

No update failed in 300 runs with all six one-way cuts. The slowest took 883 ms. The results for two-way cuts and for a dead voter did not change.

**Cost** (reasoned). A voter whose packets are delayed by over 80 ms while it still receives selects another sequencer sooner. That was not measured on real nodes.

**Test.** `FlashSaleUpdateTest.oneWayCutAtTheSequencerFailsNoUpdate`.

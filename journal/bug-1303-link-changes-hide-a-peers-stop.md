# Bug 1303: link changes hide a part of a peer's stop

Found by the [altered seeds](bug-1113-faster-link-stops-local-reads.md#seeds) of bug 1113, in seed 43001989. It does not depend on that change: the node that erred had suspended no offset.

**Trigger.** A voter stops for 38 ms with its monotonic clock; its wall clock then steps to the right time. At once, its link to a coordinator becomes 16 ms faster, and the link back 38 ms slower.

**Effect.** The coordinator converted that voter's bound of a due time 4 ms too early, and acknowledged the write before it was due. A read at a third node then returned the older version.

**Cause.** The slower link hid the stop from the voter, so its report did not rise. The coordinator saw packets that were 22 ms late, and lowered the offset by only that.
The wall clocks showed all 38 ms, but counted as impossible, because they were compared with the adopted sample instead of the late packet's.

**Fix.** For a late packet, the lower bound also covers the newest wall clock estimate, unless that packet contradicts it. `PeerClockTest.lowestOffsetCoversAPeersStopThatLinkChangesHide` failed by 6 ms.

## What stays

Each was seen in one altered seed.

- **43008354.** One direction became faster and the other slower, both by exactly the stop. No sample or report changed, and the voter's first vote was converted 15 ms too early. Its new wall clock offset had probably not arrived yet.
  In a unit test, the bound is right from the first status that has that offset. Before it, every packet equals that of a run without the stop, so no fix exists; neither half of the timing assumption holds then. `PeerClockTest` has that as an expected failure.
- **43006676.** Two of three voters stopped together across a final deadline. The third reported the key as missing by their extrapolated clocks, and one of them returned the value on resuming, although the read had `CLOCK`. The code before bug 1113's fix fails it too. [Such a read now counts the lost time](expiry-design.md#other-findings). The seed has another course now, so `ExpiryPromiseTest` scripts that case, and passes at feature levels 2 and 3.

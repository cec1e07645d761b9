# Bug 433: stale reads at a read replica that hears one voter (open)

**Found by** seed 14004788, the only failure of 5,000 seeds from 14000000 at 55574d16. It fails at b651feeb too. It was not tried on real processes.

**How it showed.** At 2 of 3, with `ack_hold=adaptive`, 3% loss and four read replicas, five reads on path `watermark` were stale.
Region 0 was cut off from the other voters at 1,560 ms. Voter 2 acknowledged a write of 1,495 ms at 1,604 ms. Region 0's read replica, which had started at 837 ms, returned the older version from 1,650 to at least 1,697 ms.
Its voter did not show the write either. Another read replica was cut from voter 2, and had a slow link to voter 1.

**Cause.** Not found, and no fix was tried. One guess is that the slow link made the voters' holds differ, and that the gate relied on the longer one.

**Test.** `RecordedScenarioTest.knownIssueScenarioGivesStaleReads` is the expected failure.

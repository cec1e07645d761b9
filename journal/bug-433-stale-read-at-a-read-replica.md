# Bug 433: stale reads at a read replica after a suspend of its region

**Found by** seed 14004788, the only failure of 5,000 seeds from 14000000 at 55574d16. It fails at b651feeb too.

**How it showed.** At 2 of 3, with `ack_hold=adaptive`, 3% loss and four read replicas, five reads on path `watermark` were stale.
Region 0 was cut off from the other voters at 1,560 ms. Voter 2 acknowledged a write of 1,495 ms at 1,604 ms. Region 0's read replica, which had started at 837 ms, returned the older version from 1,650 to at least 1,697 ms.
Its voter did not show the write either. Another read replica was cut from voter 2, and had a slow link to voter 1.

**Wrong guess.** The slow link was thought to make the voters' holds differ.

**Cause.** The voter and its read replica were suspended together, and `System.nanoTime` stopped on both. Their packets then confirmed each other's clocks, so the distant voters' old watermarks seemed current.
That is [bug 10](bug-10-stopped-clock-without-clock-option.md), except that the first fresh packet did not end it.

**Fix.** The [interval clock](interval-clock.md) counts the suspend. If a hypervisor stops every clock of both nodes, the stale reads remain until the old watermarks expire, as part of bug 10.

**Tests.** `read_after_suspend_is_stale.py --region` fails at e6180f52. `RecordedScenarioTest` runs the seed's scenario with a suspend that the kernel sees. `RegionSuspendTest` scripts both kinds of suspend.

# Bug 1523: with one voter region, a session went backwards from a reading region

**Found by** a model that tested the operator's tools, on real processes, with the voter's replica thread stalled.

**How it showed.** A session read a new row in a reading region, and then an older one at the voter, at confidence 1.

**Cause.** It is [bug 382](bug-382-only-voter-ignores-token.md) again. That fix made the only voter check the whole token while its `HandbackFence` was enabled, which needs a read replica in the voter's own region.
The check also ended as soon as the last read replica was removed, although sessions still had its tokens.

**Options.** Checking the token at every only voter is the simplest rule. It would put the waits of bug 382 on the reads of every cluster with one region, where no other copy exists.

**Fix.** The only voter checks the whole token once its shard has had a read replica in any region. A restart ends that, since the voter then installs all that it has flushed before it serves.

**Cost.** That of bug 382, now also with a reading region. Other reads test one flag, as before.

**Test.** `SessionTokenCheckTest.onlyVoterChecksTheTokenOfAReadingRegion`.

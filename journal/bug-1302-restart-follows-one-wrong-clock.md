# Bug 1302: a restarted voter follows one wrong wall clock

Open. [Bug 901](bug-901-corrected-wall-clocks-shift-expiry.md#cost-and-limits) named it as a limit. [The independent bound](bug-1114-seed-expires-a-key-early.md#an-independent-bound) of `ExpiryCheck` then found it in seed 42001205, where a key was deleted 0.4 s early.

**Trigger.** A voter's wall clock led by 0.9 s. Quick restarts had put the shard's time 2.7 s ahead. The voter then started while it could reach only one peer.

**Cause.** Two wall clocks that disagree have no majority. A running voter keeps its earlier time, but a new process has none, and takes the clock that is nearer to the shard's time.

**Options.** Neither is built.

- Take the lower clock. Keys then never expire early here, but a lagging clock shortens every new TTL once the third voter returns.
- Send the deadline clock in an advisory packet section, so that a new process starts from its peer's. That removes the cause unless all voters restart.

**Test.** `CorrectedClockExpiryTest.knownIssueRestartedVoterOfALeadingShardFollowsItsWrongClock`.

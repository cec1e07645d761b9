# Bug 139: a clock step and a restart ended the retention

**Found by** the model tester of the core.

**How it showed.** All wall clocks stepped forward by 600 s, and the proposing voter restarted. A tombstone and a cursor then lasted 11 of 40 s. 9bc03b84 has it too.

**Cause.** The restarted voter steps the shard's clock to the wall time, and takes the step for its downtime. The others knew better, but sealed its candidate without comparing.

**Fix.** A voter that has seen a step within the retention seals no candidate that leads its own. If all voters restart at the step, none can tell it from downtime.

**Test.** `VersionClockTest.stepAtTheRestartOfTheProposerDoesNotShortenTheRetention`.

**Cost.** By reasoning, purging pauses for one retention after such a step.

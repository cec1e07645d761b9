# Bug 81: two certain reads were stale in a distributed run (open)

**Found by** the project's own runs.

**How it showed.** 2 of 13 million reads at confidence 1 were stale by the checker, which was then [relaxed](scale.md).

**Cause and fix.** Unconfirmed. A model tester ran 64 million reads under faults at 9bc03b84, with a checker in one process that needs no clock, and none was stale. That fits an error in the comparison of the machines' clocks, but does not prove it.

**Test.** None. The run had seed 1947601551644944521 and several machines.

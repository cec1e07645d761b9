# Bug 50: slow flushes make the source voters preempt each other

**Found by** the model tester of slot moves and changes.

**How it showed.** With flushes of 150 ms and round trips of 2 ms, the moving slots took no write until the disks were fast again.

**Cause.** The takeover timeout counted round trips only. A step outlasted it, so each ballot was replaced before it could be used.

**Fix.** A voter doubles its timeout each time that it loses its ballot in a move, up to 128 times.

**Test.** `SlotMoveTest.flushesThatOutlastTheTakeoverTimeoutDoNotPreventTheMove`.

**Cost.** Reasoned: after such a contest, taking over from a live but stuck voter is slower. A silent voter is still not waited for.

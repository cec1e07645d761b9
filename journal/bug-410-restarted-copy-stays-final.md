# Bug 410: a restarted copy counted as final without the final rows

**Found by** a model's reading of the code, and confirmed in a unit test. It was not shown on real processes.

**How it showed.** A move's destination received the final rows during a periodic flush, so its disk did not yet mark them as final. The next donor lacked the log, and the copy started again.
A nearly full disk then [deleted the unfinished copy](bug-207-repeated-copy-fills-disk.md). After a snapshot from a lagging donor, the member marked its copy as final, so a commit could count it.

**Cause.** `SourceCopy.restartCopy` kept `finalAttempt`.

**Fix.** It resets it, so a donor must report the final rows again. The member still tells a [fenced source](bug-193-lost-handoff.md) that it had them, and a snapshot still waits for a flush that makes the copy final.

**Test.** `SourceCopyTest.snapshotThatReplacesUnflushedFinalRowsIsNotFinal`.

**Cost** (reasoned). Such a member needs a donor with the final rows again, as after a restart of its process.

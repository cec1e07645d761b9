# Bug 263: a move froze a destination voter whose disk hung

**Found by** the model tester of slot moves.

**How it showed.** With `fsync` hung during a shrink, that node gave no reply to any read, even past its deadline.

**Cause.** A copy that is incomplete at the opening must be deleted before a new row of its slots is installed. The replica thread waited for that deletion, and it also drives the reads' deadlines.

**Fix.** `SlotCopies` keeps the new rows, and the deleting thread installs them, before any checkpoint or snapshot can proceed. The slots are unreadable there anyway. Meanwhile the voter answers no quorum request for them; without that, a test's quorum read was stale. Above 16 MiB of kept rows, it stops applying its peers' streams.

**Rejected.** Restarting the replica after a timeout would also hit a healthy disk with a long flush.

**Limit,** from reading. The thread still waits if a forced recovery has given up a move's rows, since those slots are readable at once.

**Tests.** `ReleasedSlotsTest.openingDuringAHungImportDoesNotWaitAndKeepsLaterRows`, `DeferredRowsTest` and `SlotCopiesTest`.

In the rerun, `DBSIZE` and `@shard` scans still failed at that node, with explicit errors.

**Cost** (reasoned). Until the deletion ends, quorum reads of those slots need the other voters.

**Open, without a test.** Under mixed load, a model tester got `DEADLINE` for 18 of 18 scans at such a voter. By reading, they wait for the node's own unflushed entry, and are not forwarded afterwards.

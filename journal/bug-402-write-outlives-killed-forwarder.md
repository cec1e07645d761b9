# Bug 402: a queued write outlived its killed forwarder

**Found by** the model tester of clients.

**How it showed.** c1 forwarded a `SET` to c0, where it waited behind a backlog. c1 was killed, and the client wrote the key again through a0. The first write replaced that acknowledged one in 6 of 11 trials, and in none of 11 without the kill.

**Cause.** The target ignored the close, because the write had `BEFORE`. But that bound was the forwarder's, and nobody was left to wait for it.

**Fix.** A write with `WRITEID` is dropped once its connection's input has ended. A forwarder adds that option only if the client sent no `BEFORE`, and never half-closes.

**What remains.** A forwarder whose host fails sends no FIN. That is [bug 6](bug-06-abandoned-write.md)'s delay in the network. A FIN behind unsent data was [bug 681](bug-681-forwarder-fin-behind-unread-data.md).

**Test.** `QueuedWriteTest.writeOfAForwarderThatEndsDirectlyAfterItIsDropped`. The tester's script now loses 0 of 6.

**Cost.** By reasoning none: a forwarder reports `UNKNOWN` for the writes of a closed link.

# Bug 59: a connection pool's forwarded reads of large values failed

Found by the model tester for RESP and stock clients.

**Symptom.** 400 connections each sent one forwarded `GET` of 1 MiB. Most failed, and so did another client's small writes.

**Cause.** Large values were limited for each connection, but the link to the other node is shared. A connection's only read asked for the whole value at once, so 400 MiB queued ahead of every other reply.

**Fix.** A read asks for a large value at once only while its thread has fewer than two forwarded commands unanswered. Otherwise it learns the length first, and
waits for `ForwardedValueWindow`, which admits 8 MiB for the whole node, and one reply for each thread. It waits before the value is charged and before its default deadline restarts.
A queue in the forwarder would come after both, and would turn the wait into `BUSY` and `DEADLINE`.

**The first version deadlocked,** as the model tester of the fix showed without a fault. A reply kept its share of the window until it was complete. A pipelined `GET` cannot complete before an earlier `MGET` of its key,
which waited for that share. The share now ends when the values have arrived (`fetchedValueDoesNotKeepAnEarlierReadFromFetching`).

**The second starved.** A reply over 8 MiB needed an instant without any fetch, and got none for 15 s beside a pool's small ones. A shard without a quorum also held the window, so that a healthy shard's read took 22.6 s with `DEADLINE 1000`.
Now any size fits while the window has room, and each thread may always fetch one reply per shard. A waiting reply fails at its explicit deadline, or at the default one if the shard's last fetch failed.

**Test.** `ClientMemoryTest.connectionPoolGetsEveryForwardedLargeValue`; `ReplyQueueTest.largeForwardedReplyDoesNotWaitForSmallOnes`.

**Cost.** By reasoning: on a busy thread, a forwarded value of over 4 KiB takes two round trips also as a connection's only read. A node fetches about 8 MiB of such values per round trip.

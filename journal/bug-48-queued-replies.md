# Bug 48: queued replies exhausted the heap

Found by the model tester for RESP and stock clients.

**Symptom.** 200 connections each sent a `SET`, and then an `MGET` of 10 MB. The node exited with `OutOfMemoryError`.

**Cause.** A finished reply that waits behind an earlier one was charged to `client_memory_mb`, but nothing checked for room. Each connection could add one of any size.

**Fix.** Without room, a connection with queued replies executes no further command. Replacing the reply by `BUSY` would be wrong for `LEASE`, which has advanced its cursor by then.

**Test.** `ClientMemoryTest.repliesBehindAPendingCommandStayWithinTheBudget`.

**Cost.** None below the limit, by reasoning. At the limit, a reply of over 2 MiB now gets `BUSY` also on an idle connection.

## What else a client can grow

A node with a heap of 512 MiB and 16 I/O threads survived eleven loads of 20 to 8,000 connections, and released all charged memory afterwards.
They sent local, queued and forwarded `MGET`s of 31 MiB, large `ECHO`s and `MSET`s, unread scans, long pipelines, incomplete inline commands, `COMMAND` and `CLIENT LIST`.

| Memory | Limit |
| --- | --- |
| Unexecuted input | `client_memory_mb`, since [bug 49](bug-49-incomplete-commands.md) |
| Unsent replies; requests in lanes, the handoff queue and the forwarder; fetched values | `client_memory_mb` |
| A reply while it is encoded | **Was 64 MiB for each of up to 16 I/O threads.** Now charged from 2 MiB on. |
| The tables of `KeyOrder`, `ReplyQueue` and `ValueWindow` | **Kept their largest size for the connection's life.** Now replaced when empty. |
| Forwarded values on their way | 8 MiB and a few replies per thread, since [bug 59](bug-59-forwarded-large-values.md) |
| The timer of a write that waited for a round trip, as with a forged token | **Stayed until the deadline of up to 60 s.** Now dropped within about 0.5 s of the outcome. |
| Writes in the replica; waiting reads; worker tasks | 2 x 64 MiB; 65,536 per thread; 256 |
| Parsed arguments | 32 commands per thread |
| Client names, library names, TLS state | A fixed size, times `max_connections` |
| The slow log | A fixed count of truncated entries |

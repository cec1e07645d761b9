# Client flow control

## Problem

Memory must stay bounded whatever clients do, a client that never reads must harm nobody else, and a
bulk load by pipelined `SET` should succeed, because tools such as `redis-cli --pipe` do not retry.

## Memory

`client_memory_mb` is split into two budgets: buffers (unread replies, incomplete commands) and
requests in progress. With a single budget, unread replies would make other clients' writes `BUSY`.

Stopping reads as soon as a socket is full would be the simplest bound, but it deadlocks clients that
send a whole pipeline before they read. So a connection may hold an eighth of the memory while memory
is free, and none under pressure, when connections that make no progress for a second are closed.
`OverloadTest` requests 5 GB on 1,000 connections that never read; the buffers stay within 33 MiB.

## Bulk loads

One million `SET`s of 200 bytes through `redis-cli --pipe`, round trips of 12, 70 and 62 ms, one run
each, on a shared 32-vCPU machine at a load average of 54 to 74:

| design | errors | time |
| --- | --- | --- |
| A fixed window of 8 MiB, about 11,000 writes | 17,663 `UNKNOWN` | 28 s |
| The window adapts to a latency of 300 ms | 283,104 `BUSY` | 28 s |
| Also, an untagged write that meets `BUSY` is attempted again | 0 | 19 s |

The fixed window let more writes in than the replicas confirmed within the 1 s deadline. The second
row is not the window's effect alone: the replica had meanwhile begun to refuse writes that outrun a
peer. An immediate refusal looks like a fast reply, so nothing slowed the client. The retry is safe
because `BUSY` means that nothing was done, and its delay is what shrinks the window. Tagged writes
still get `BUSY` at once: their clients can back off.

## Pauses

A write that waited in a socket through a pause may have been given up and rewritten elsewhere. The
kernel also accepts connections during a pause, so those accepted just after one count as stale too.
In three pauses of 2 s by SIGSTOP, the queued writes on both kinds of connection were refused, and
writes were accepted again 221, 218 and 168 ms after the wake-up.

The detector cannot tell SIGSTOP from CPU starvation. In one run of `OverloadTest` with NIO, pinned to
two cores of the overloaded machine, it refused a bystander's write.

# Bug 1: a redirect reordered a pipeline

Found by the model tester for RESP and stock clients.

## Symptom

A voter with a read replica got SIGTERM while a cluster client pipelined `SET k 1` to `SET k 12`. Every write got `OK`, and `k` was 10.

## Cause

A connection got ten `MOVED` errors, and then one per 500 ms. The commands in between were executed. The client repeated the first ten writes at the read replica, after the last two.

## Fix

1. A write is never redirected, so no client repeats one.
2. A read is redirected only if no received input follows it. A pipeline runs whole, except for its last read, which the client repeats after all the rest.
3. After a `MOVED`, the connection's writes get `UNAVAILABLE`. Replies leave in order, so no write of the connection is in progress when its client learns of the other copy.
   Nor can a repeated `GET k` see a `DEL k` that followed it on the connection.

| Rejected by reasoning | Why |
| --- | --- |
| `MOVED` for every command after the first | An asynchronous client changes its slot map at the first `MOVED`. Its next write then overtakes one whose `MOVED` is still on the way. |
| No read either after a `MOVED` | A connection gets at most 21, and Lettuce keeps reading at the node for 5 s. Its other reads would fail. |
| Refuse only writes of the redirected key | A write of another key can wait here behind a read, while the client sends the next one to the other copy. |

A client that changes nodes uses two connections, and so two sessions. Commands that it has outstanding on both at once are concurrent.
A node cannot tell such a read from one that was sent after the repeated read had returned.

## Test

`ShutdownTest.redirectsOnlyTheLastReadOfAPipelineAndRefusesLaterWrites`. On real processes, redis-py 4.3 and 7.4, ioredis 6.2 and Lettuce 7.7 completed 60 to 65 pipelines each across the stop,
without a lost write or a wrong read. Jedis 8.0 had neither, standalone or in cluster mode. Its cluster client had one error, but its cluster pipelines kept failing after the stop.

## Cost

Availability. A client's writes fail between its first `MOVED` and its reload of the slot map: 6 pipelines of Lettuce in that run, which used one slot, and none of the other three.
By reasoning, a client that only writes is not moved, and fails as without a read replica until it reloads the map. A standalone client cannot write after its first `MOVED`.

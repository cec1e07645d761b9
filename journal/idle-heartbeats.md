# Heartbeats of an idle shard

## Problem
A node without requests used 11 to 25% of a core, so 48 idle nodes would keep five or more cores busy. Per thread (`/proc/PID/task/*/schedstat`),
three quarters of it was the replica thread, which woke 1,200 times a second: 500 heartbeats to send and 1,000 to receive.

## Options
The first two were rejected on paper.

| idle when | who pays | |
| --- | --- | --- |
| No reads; the first one wakes the streams | That read: a round trip, 62 ms in the far region | Every read of a lightly used shard would miss the limit. |
| No writes; each sender extends its hold | The first write, and every quorum read and imported token, which wait for the next heartbeat | A read-only load would stay slower for good. |
| **No request at any replica for 1 s; each sender extends its hold** | The first write: at most 23 ms more, and never past the arrival of all N votes | Chosen. |

The extension is only a longer hold, so no promise rests on the idle state. A replica reports its own state in its status, in a value of
the `voting` byte that earlier releases read as "voting" and never send: a shard with such a peer keeps the short interval.

Three measurements take a late packet for a queue, and ignore an idle peer's: the watermark age (which would otherwise request the extension a second time),
the stream's pacer and the bulk pacer. The interval is 25 ms because the clock offset needs a sample in every 50 ms. A shard with a dead peer, or with an
offset older than 10 s, is never idle.

## Result
Two clusters of three nodes at once, on 8 shared vCPUs of an AMD EPYC, 0.1% loss, three alternating samples of 5 s from 40 s after the start:

| `idle_heartbeat_ms` | replica thread, % of a core | its wake-ups per second |
| --- | --- | --- |
| 0 | 9.4, 9.3, 7.1 | 1,200 |
| 25 | 3.6, 2.9, 2.4 | 140 |

A wake-up costs more when they are rare (170 µs against 75), probably from cold caches and code that is compiled later. The other threads
add 1.5%, and the compiler 2 to 10% in the first minutes.

In 40% of the simulation's seeds the delay is 0.1 to 20 ms instead of 1 s, so that a shard enters and leaves the state throughout the faults.
3,000 seeds passed with the change, and the four planted bugs in the hold and the watermarks were still caught.

On an idle machine (da4bfa5, one run each), bursts of 20 ms every 1.5 s on one shard:

| `idle_heartbeat_ms` | read p99 in a / b / c, ms | write p50 | write p99 |
| --- | --- | --- | --- |
| 0 | 0.7 / 1.0 / 2.3 | 49 / 53 / 68 | 53 / 57 / 70 |
| 25 | 1.7 / 2.2 / 0.9 | 52 / 55 / 67 | 65 / 67 / 69 |

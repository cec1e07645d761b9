# Bug 6: a write that its client had timed out replaced a later one

Known from the design of write bounds; a model tester then showed it on real processes. **Fixed in part.**

## Symptom

A node was paused for 170 ms. A stock client timed out after 40 ms, closed its connection, and wrote the key through another node. The first node resumed, and stamped the abandoned write above the acknowledged one, 8 of 8 times.

## Cause

A plain `SET` carries no time. The node refused waiting writes only after a pause of 300 ms, and ignored that their client had left. Writes in a key's lane or a slot's handoff were begun even after a reset.

## Fix

Before each attempt of a write without `BEFORE`, `AbandonmentDetector` reads the socket's `TCP_INFO`. The kernel keeps it current while the process is paused.
After a reset, or a FIN that came at least 20 ms after the last data, the write is refused. A half-close directly after the last command still works.
This needs no detection of the pause, so it holds for one of any length. It needs Linux.

| Rejected by reasoning | Why |
| --- | --- |
| A shorter bound on the wait | It has to be below the client's timeout, which the node does not know. At 40 ms, every scheduling delay would fail writes, and so would a slot's handoff, which is promised to make them wait for half a second. |
| Refuse after any FIN | It breaks half-closing clients. |
| Stamp the write with its arrival time | Watermarks and the purge bound have promised that no such version follows. |

## What remains

The write still wins if its client gives up without closing, if the network delays both the write and the close, or if the node had already passed it to a replica, which then has until its deadline.
A TLS client's `close_notify` counts as data, so its close looks like a half-close.

The general case has no fix. Take two runs: in one, `SET k 1` is delayed in the network while its client writes 2 elsewhere; in the other, it is sent after that write was acknowledged.
Every node receives the same bytes at the same times. The second run requires that 1 wins, so it wins in the first. Only the client knows the difference, and `BEFORE` is how it says so.

## Test

`NodeFaultTest.writeWhoseClientTimedOutAndClosedIsDropped`.

## Cost

By reasoning, at most one `getsockopt` per 0.1 ms for a connection that writes without `BEFORE`. A client that half-closes late gets `UNAVAILABLE` for writes that still wait.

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

The kernel takes a TLS `close_notify` for data, which the first version of the fix missed. With TLS, any FIN counts once the command may have waited for 20 ms.

For a client that stays connected, only a bound on the wait helps. An instrumented build recorded the socket wait of each `SET` from 60 connections to three cold nodes, for 60 s on a busy machine:

| Writes that a bound would refuse | 20 ms | 40 ms | 100 ms | 150 ms |
| --- | --- | --- | --- | --- |
| Of 52,054, on many cores | 0 | 0 | 0 | 0 |
| Of 44,601, all on two shared cores | 523 | 116 | 35 | 19 |

So an untagged write is now refused once it has waited for 100 ms in its socket while its thread did not run. The bound of 20 ms would miss 99% availability without any fault, and 40 ms would use up a quarter of that margin.

| Rejected by reasoning | Why |
| --- | --- |
| Extend the bound up to the stamp | Writes are promised to wait for backpressure, for earlier commands on their key, and for half a second in a slot's handoff. |
| Refuse after any FIN | It breaks half-closing clients. |
| Stamp the write with its arrival time | Watermarks and the purge bound have promised that no such version follows. |

The model tester of the fix showed that a `QUIT`, or another caller's command, just before the close made it look like a half-close. After a pause of 100 ms, every close now counts as a timeout.
Another lost 9 of 10 queued writes so, without a pause. `QUIT` now counts as part of the close: the 20 ms run from the command before it.
Any other command before the close hid the timeout too, in 5 of 5 trials (`queued_write_outlives_its_client.py --shared`). A close now abandons the writes that 20 ms of the client's silence followed, and 0 of 5 are lost.
Under backpressure, the node never executed that `QUIT`, and the model tester of clients lost 12 of 12 writes. A last read of up to 512 bytes that came 20 ms late is now a part of the close there, and its script loses none.
The next tester showed that TCP's slow start looked like such silence at 30 ms of round trip, so the handshake's round trip is now added to the 20 ms. `AbandonmentDetectorTest` covers this on a real socket, with an injected round trip.

### A shorter wait, if the key was written meanwhile

A bound of 20 ms refuses too many writes, but only those need refusing that would replace another. After a gap of 55 ms in the I/O thread, the kernel tells how long the last segment has waited.
From 20 ms on, the replica refuses that plain write if it knows a version of the key from after the write's arrival. The round trip for the write's floor has brought the peers' entries by then, so the check adds no wait.
A connection's later writes of the key wait for that outcome, and need no check behind a success. The original script then lost 0 of 20 writes.
At feature level 3, a forwarding node passes that wait on as `WAITED`, so the check also covers the keys of other shards.

| Rejected by reasoning | Why |
| --- | --- |
| Assume that all input dates from the start of the pause, which covers a client that keeps sending | It refuses a write that was sent just before the pause ended, after another had been acknowledged in the pause. That is ordinary use. |
| Check the waits in a lane or a handoff too | A pipeline or a reshard would fail the writes of every busy key. |
| Acknowledge the write without applying it, as if the other had replaced it | A wrong clock would then lose an acknowledged write. A refusal loses nothing. |

The cost is one more `getsockopt` for each read in the 100 ms after such a gap, and `UNAVAILABLE` for the delayed writes of a busy key.

## What remains

The write still wins in these cases:

- Its client gives up without closing and keeps sending, and the write waits for under 300 ms. The kernel times only the last segment. The script now sends a `PING` for that, and passes with `--silent`.
- Its client gives up without closing, and the pause is under 55 ms. The limit is 100 ms for an update, and 300 ms if that is tagged.
- With TLS, the timeout and the close both fall in a pause of under 55 ms, which the thread cannot tell from idleness.
- The network delays both the write and the close.
- It [waits in a queue](bug-241-queued-write-outlives-its-client.md), and is stamped before the news of the close gets there.
- It waits in a queue, and its client keeps sending until the close, or backpressure hides the silence (the expected failure `queued_write_outlives_its_client.py --busy`). A client that streams a pipeline and half-closes sends the same bytes, and must get its writes.

The general case has no fix. Take two runs: in one, `SET k 1` is delayed in the network while its client writes 2 elsewhere; in the other, it is sent after that write was acknowledged.
Every node receives the same bytes at the same times. The second run requires that 1 wins, so it wins in the first. Only the client knows the difference, and `BEFORE` is how it says so.

## Test

`DelayedWriteTest`; `NodeFaultTest.writeWhoseClientTimedOutAndClosedIsDropped` and `writeOfAConnectedClientIsRefusedAfterAShortStall`; `ClientTlsTest.writeWhoseClientTimedOutAndSentCloseNotifyIsRefused`; `QueuedWriteTest` for `QUIT` and other commands. Its half-close case needs ten pipelines without an error, and excuses a refusal only after a measured pause of 10 ms.

## Cost

By reasoning, at most one `getsockopt` per 0.1 ms for a connection that writes without `BEFORE`. A client that half-closes late gets `UNAVAILABLE` for writes that still wait, and one that was silent for 20 ms gets it for such writes from before the silence.
On two shared cores, the bound costs at most the 0.08% of writes in the table.

# Bug 401: a reload of the slot map reorders a cluster client's outstanding writes (fixed in part)

**Found by** the model tester of clients.

**How it showed.** ioredis 6.2 with a periodic refresh sent three writes of each key without waiting. All got `OK`. After a reshard, 4 of 7,300 keys ended with the second value, and 14 of 11,500 after six pauses of a voter with a read replica. Without the refresh none did, nor with Lettuce 7.7.

**Cause.** The former owner forwards a key's writes one at a time. After the reload, the client sends the next one to the owner, on another connection, where it overtakes them.

**No complete fix exists in the nodes.** That write may reach the owner while the earlier one is still in the client's other socket, and neither names its client. The owner gets the same bytes as from two clients.
Refusing forwarded writes would break the promise that a reshard fails no request, and a client would then resend them, as in [bug 1](bug-01-redirect-order.md).
The Java client fences its writes across such a change.

**Fix.** A node now forwards a connection's plain writes of a key without waiting for the earlier ones. The router orders them as it does a Java session's (`WriteOrder`), and the target orders its link's writes.
The window shrinks from one or more commits to the hop. With 10 ms between the forwarded writes and the direct one, 0 of 5 trials on real processes lose the last write, against 5 of 5 before. Without a gap, 5 of 5 still do. The runs with ioredis were not repeated.

**What remains.** The earlier write is still on its way to the owner: in a socket, in a slot's handoff, or behind an earlier read or update of its key.

| Rejected, by reasoning | Why |
|---|---|
| The owner asks the nodes that forward to it to drain their sockets | A client reloads at any later time, and already writes other slots on that connection. So each connection's first write of each slot would need that exchange, with up to every node of the region. |
| A forwarded write goes before a direct one that is still in progress | It reverses the writes of a client that has moved from the voter to a read replica. |

**Cost.** Forwarded `SET`s of one key are no longer merged while they wait. If the target dies, all that were sent get `UNKNOWN`, not only the first. Both already held for writes at the owner.

**Tests.** `ForwardedWriteOrderTest`. `reproductions/map_reload_reorders_writes.py` is the expected failure, and passes with `--gap`. It now pauses the forwarding node for 10 ms, so that it does not depend on a race with the hop.

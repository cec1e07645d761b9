# Bug 401: a reload of the slot map reorders a cluster client's outstanding writes (open)

**Found by** the model tester of clients.

**How it showed.** ioredis 6.2 with a periodic refresh sent three writes of each key without waiting. All got `OK`. After a reshard, 4 of 7,300 keys ended with the second value, and 14 of 11,500 after six pauses of a voter with a read replica. Without the refresh none did, nor with Lettuce 7.7.

**Cause.** The former owner forwards a key's writes one at a time. After the reload, the client sends the next one to the owner, on another connection, where it overtakes them.

**No complete fix exists in the nodes.** That write may reach the owner while the earlier one is still in the client's other socket, and neither names its client. The owner gets the same bytes as from two clients.
Refusing forwarded writes would break the promise that a reshard fails no request, and a client would then resend them, as in [bug 1](bug-01-redirect-order.md). Forwarding a key's writes without waiting would shorten the window from a commit to one hop. Commit `4c219abf` built that, and it was undone.
With 10 ms between the forwarded writes and the direct one, 0 of 5 trials lost the last write, against 5 of 5; without a gap, all 5 still did. But more forwarded writes then reached a backlogged voter, and `SlowNodeTest` had a p95 of 22.6 ms against its limit of 22, probably through [bug 850](bug-850-backlogged-voter-delays-plain-reads.md). Apply it again once that is fixed.
Asking the forwarding nodes to drain their sockets was rejected by reasoning: a client reloads at any time, so each connection's first write of each slot would need that exchange.
The Java client fences its writes across such a change.

**Test.** `reproductions/map_reload_reorders_writes.py` sends the same commands on two connections, and is the expected failure: 5 of 5 trials, and 0 of 5 on one connection.

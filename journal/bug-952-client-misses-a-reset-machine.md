# Bug 952: the Java client needed 10 s to notice that a frozen machine was reset

**Found by** seed 20270641 at 34eec040, as `UNEXPECTED_ERROR`.

**How it showed.** A shard's only voter froze, and its machine then rebooted without closing its connections. Almost 4 s after it served again, the client's reads still got `UNAVAILABLE`.
With three regions, the reads go to another region for that time.

**Cause.** The frozen machine's kernel had acknowledged the probe, so TCP had nothing to repeat. The client sends nothing else to a suspected node, so the new kernel had no segment to answer with a reset.
Only the limit of 10 s on silence ended the connection.

| Option | Verdict, by reasoning |
|---|---|
| Reconnect after 3 s, as a forwarding node does | Every client would reconnect to a node that is merely frozen for 8 s. |
| Repeat the probe | Its reply could be taken for that of a later probe, which would falsify the round trip and the clock sample. |
| TCP keepalive after 1 s | It would also run on healthy idle connections to other regions, which are probed only every 10 s. |
| **Send an empty command, `*0`, once a second while a probe is unanswered** | Chosen. Every release skips it without a reply. |

**Test.** `SlowNodeTest.readsReturnToAFrozenNodeSoonAfterItsMachineIsReset`. Before the fix, the median read of the next 10 s took 12.2 ms, the round trip to the next region.

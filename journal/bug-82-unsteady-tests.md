# Bug 82: tests that failed now and then

They failed in the project's own runs. **Fixed in part.**

| test | cause | change |
| --- | --- | --- |
| `NearCacheEndToEndTest` | It polled for a batch's hit with a backoff to 100 ms, but a hit needs the preceding read's lease of about 12 ms. After a few early misses it could not succeed. Read from the code; not reproduced. | It polls without sleeping, and also checks the hit's version. 9 of 9 runs pass. |
| The server's `OverloadTest` | On two busy cores, `writeOverloadRefusesOnlyTheConnectionThatCausesIt` timed out waiting for `PONG`. It pauses the replica thread, and `PING` gets `LOADING` once that pause is long enough. | `ECHO` is the barrier. 9 of 9 runs pass. Other cases can still meet the refusal of a write after a real pause. |
| `PurgeEndToEndTest` | Its ports, from 27,000, lie in the ephemeral range of some hosts (journal/promise-check.md), where an outgoing connection can take a killed node's port. Inferred; the failure's log was not available. | Both `TestCluster` classes use ports below 16,000. The YCSB test no longer overlaps the reshard tests' peer ports. |
| `HtmlReportTest` | Chromium logged console messages of its own `chrome://` pages. | Messages with such a source are ignored. |

## `stockClientsReadThroughRollingRestart` on two cores

Eight JVMs and nine readers saturate two cores. Starvation was the first guess, but the failures had a pattern: they began within 60 ms of a restarted voter's change to `SERVING`, and lasted 2 to 3 s.
That voter had needed 1.3 s for a step of one round trip. So it was far behind its peers' packets, and took its region's reads back all the same. That is inferred from the logs' times.

A starting replica now serves only once an echo is at most 100 ms late, or after 15 s. Until then its requests are forwarded. With that alone, one read failed just after the lag's first dip, so a lag must also have been absent for a second.
`LaggingStartTest` shows both. The cost, by reasoning, is a start that is up to 15 s later, and only while packets lag. The next failure was [bug 183](bug-183-no-redirect-to-degraded-copy.md).

| Runs that passed | Two cores | 18 cores at a load average of about 100 |
| --- | --- | --- |
| This test, before | 0 of 2 | |
| With the wait for a recent echo | 5 of 6 | |
| With the second without lag; bug 183's fix came during these runs | 5 of 7 | 5 of 5 |
| `OverloadTest` | 6 of 6 | 4 of 5 |
| `NearCacheEndToEndTest` | 6 of 6 | 5 of 5 |
| `PurgeEndToEndTest` | 5 of 5 | 5 of 5 |

**Open.** Ten passes in a row were not reached. In the last failure on two cores, one read got `DEADLINE` in [its hold](bug-35-reads-without-token.md) while a JVM started.
`OverloadTest` got "no replica is serving" once, which by reading follows a stall of the replica thread of 0.5 s. Neither was traced, and neither has a deterministic test.

Two more failed once each at a load average of about 100. The storage module's `PurgeTest` copied a running node's directory while that deleted a log segment; the copy now starts again.
The server's `CommandsTest.writeOvertakesQueuedBulkWritesExceptOfItsOwnKeyAndConnection` is unchanged. From reading, it needs the node to parse 2 MB before the bulk queue has drained.

# Bug 82: tests that failed now and then

They failed in the project's own runs. The repeated runs below had 16 shared cores; ten runs on two idle cores were not made.

| test | cause | change |
| --- | --- | --- |
| `NearCacheEndToEndTest` | It polled for a batch's hit with a backoff to 100 ms, but a hit needs the preceding read's lease of about 12 ms. After a few early misses it could not succeed. Read from the code; not reproduced. | It polls without sleeping, and also checks the hit's version. 9 of 9 runs pass. |
| The server's `OverloadTest` | On two busy cores, `writeOverloadRefusesOnlyTheConnectionThatCausesIt` timed out waiting for `PONG`. It pauses the replica thread, and `PING` gets `LOADING` once that pause is long enough. | `ECHO` is the barrier. 9 of 9 runs pass. Other cases can still meet the refusal of a write after a real pause. |
| `PurgeEndToEndTest` | Its ports, from 27,000, lie in the ephemeral range of some hosts (journal/promise-check.md), where an outgoing connection can take a killed node's port. Inferred; the failure's log was not available. | Both `TestCluster` classes use ports below 16,000. The YCSB test no longer overlaps the reshard tests' peer ports. |
| `HtmlReportTest` | Chromium logged console messages of its own `chrome://` pages. | Messages with such a source are ignored. |

**Open: `stockClientsReadThroughRollingRestart`.** It failed on two cores of a machine at a load average of about 50, with `DEADLINE` for several seconds around one node's shutdown, and took 325 s.
Eight JVMs share those cores with other work, so starvation is likely, but it is not shown. The test is unchanged.

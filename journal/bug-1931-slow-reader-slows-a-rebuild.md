# Bug 1931: one slow reader slows a rebuild

**Found by** a model that tested rebuilds, on real processes. It was a regression of 5d17dcb3, [the second fix of bug 1461](bug-1461-rebuild-overloads-its-shard.md).

**How it showed.** One client at each donor fetches 19 MB per `MGET`, consumes it at 4 MB/s, and pauses for 0.4 s. No link is limited. A snapshot of 500 MB had reached 83 to 119 MB after 45 s. Without that client, or with release 0.3.0, it takes 6 s.

**Cause.** `SocketOutput` reported every write that waited for its socket as congestion, even if the client's receive window was the limit. The signal cannot go: without it, the donor's read p99 under a packet cap was 2,858 instead of 28 ms.

**Fix.** While replies wait, the connection reads `tcpi_busy_time` and `tcpi_rwnd_limited` at most every 30 ms (`SendLimits`). It reports congestion only if it had data to send, and room in the receive window, for over half of that interval.

**A fix that failed.** The guess was that the signal is on for most of the time. Commit 0e84d244 ignored one that is on for more than half of it, and gave 145 MB in 45 s; a limit of a fifth gave 97 MB. It was undone.

| One run each, on four cores | Before | After |
| --- | --- | --- |
| `slow_reader_slows_rebuild.py` | 100 MB in 45 s | 502 MB in 6 s |
| `rebuild_overloads_capped_nodes.py --cubic --packets`: the slower voter's read p99, and the rebuild | 21 and 28 ms; 41 and 54 s, in earlier runs | 33 ms; 53 s |
| The same with a limit on bytes, and BBR | 24 and 81 ms; 50 and 55 s, in earlier runs | 35 ms; 68 s |

**Cost.** The signal starts 30 ms later. A node without epoll has none.

**What stays,** by reading: TCP cannot tell the donor's link from a client's own. A client behind a slow link can still hold a rebuild back, if each of its bursts lasts under 5 s and its pauses over 0.3 s.

**Tests.** `SlowReaderTest`, which had the signal at 32 of its 40 reads before the fix, and `SendLimitsTest`. In the expected failure of `ReportedCongestionTest`, bursts of 4 s keep the signal on.

# Bug 1931: one slow reader slows a rebuild (open)

**Found by** a model that tested rebuilds, on real processes. It is a regression of 5d17dcb3, [the second fix of bug 1461](bug-1461-rebuild-overloads-its-shard.md).

**How it shows.** One client at each donor fetches 19 MB per `MGET`, consumes it at 4 MB/s, and pauses for 0.4 s. No link is limited. A snapshot of 500 MB has reached 83 to 119 MB after 45 s. Without that client, or with release 0.3.0, it takes 6 s; with replies of 8 MB, 18 s.

**Cause.** `SocketOutput` reports every write that waited for its socket as congestion, even if the client's receive window was the limit. A build without that signal took 6 s.

**A fix that failed.** The guess was that the signal is on for most of the time. Commit 0e84d244 ignores one that is on for more than half of it, and gave 145 MB in 45 s; a limit of a fifth gave 97 MB. It was undone. The signal's share was never measured.

**Why the signal stays.** Without it, the donor's read p99 under a packet cap was 2,858 instead of 28 ms.

**Fix to try.** Report only a connection that the network limits, and not its receive window, according to `TCP_INFO`.

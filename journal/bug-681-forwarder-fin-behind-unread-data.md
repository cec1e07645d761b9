# Bug 681: the FIN of a killed forwarder waited behind unread data

**Found by** following a lead of [bug 402](bug-402-write-outlives-killed-forwarder.md), whose fix drops a forwarded write once its connection's input has ended.

**Cause.** The kernel sends a killed process's FIN after the data in its socket. If the target has stopped reading, the FIN does not arrive, and the target still stamps the writes that it has already parsed.

**How it showed.** On real sockets, a target that did not read still took the connection for established 60 s after the close.
On real processes, the window is narrow, because the target's first reply makes the forwarder's kernel send a reset. Each trial killed a forwarder, and then wrote its key through another region:

| trigger | code | trials in which the earlier write won |
| --- | --- | --- |
| 12 MB of further writes. This was a wrong guess: tagged writes never stop the target from reading. | e6180f52 | 0 of 2 |
| Also 4,000 quorum reads that wait behind a cut, with the write in a backlog | e6180f52 | 0 of 2 |
| The same, but the write waits only for the round trip that precedes its stamp | 525a6650 | 1 of 4 |
| The same | with the fix | 0 of 4 |

So few trials do not prove the fix; the socket test does so for the cause.

**Fix.** A forwarder's sockets have `SO_LINGER` 0. Every close, also the kernel's after a kill, then discards the unsent data and sends a reset.

**Test.** `ConnectorTest.targetSeesTheCloseOfAForwarderBehindUnreadData`.

**Cost.** By reasoning none: a forwarder awaits no reply on a closed link.

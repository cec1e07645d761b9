# Bug 682: a half-close through a TCP proxy can get waiting writes refused

**Found by** following a lead of [bug 6](bug-06-abandoned-write.md). **Open.** It costs requests, and no data: a refused write never appears.

**How it showed.** A client sent ten pairs of `SET` and `GET` over a link of 70 ms with 10% loss, and half-closed. The link emulator is a TCP proxy.
In 9 of 20 trials, 2 to 5 writes got `UNAVAILABLE`. Without the half-close, none of 10 trials failed. With one send of 30 kB at 5% loss, none of 20 did, presumably since no gap fell between two commands.

**Cause.** A node drops the writes that a client's silence and then its close have followed. It allows one round trip for TCP's own pauses, but measures that round trip to the proxy.

| rejected by reasoning | why |
| --- | --- |
| Allow a longer silence on every connection | The node receives the same bytes at the same times from a near client that times out after 70 ms, sends another command and closes. That client's write would replace its later one. |
| Measure the round trip from a reply to the next command | That includes the client's idle time, and a single pipeline gives no sample. |
| Send something after the FIN, and wait for a reset | RESP has no bytes that a client ignores, and the wait needs the same unknown round trip. |

**Test.** `half_close_behind_proxy_refuses_writes.py`, as an expected failure.

# Bug 702: a write that waited in a pause replaced its client's next write

**Found by** a model tester, in 16 of 16 trials. A node was paused for 150 ms while a plain `SET` waited for its floor. The client timed out, closed its connection, and wrote the key at another node.
The first value won. No release had the bug.

**Cause.** The replica thread stamped the write before the I/O thread had seen the close. The stamp was raised to the reserved clock, which after a pause is the time of the resume.

**Fix.** Only a bulk write's stamp is raised. Any other is stamped at its floor, and that comes from the first echo, even if later statuses queued up behind it.
So its version dates from one link delay and a heartbeat after its arrival. Refusing such writes after a short pause would have failed those of a flash sale.

**What remains.** A pause that begins before the next heartbeat leaves the write without an echo. It then takes a round trip after the resume, in which the I/O thread must see the close.
`BEFORE` gives the order without timing.

**Test.** `ClockQuorumTest.writeThatWaitedInAPauseIsStampedAtItsFirstEcho`.

Since this fix, `queued_write_outlives_its_client.py --busy` no longer shows [bug 6](bug-06-abandoned-write.md): 0 of 40 trials. By reasoning, the queued write now keeps a stamp from before its client's timeout. It is no longer an expected failure; bug 6 keeps its other script.

# Bug 300: two short suspends in turn lose a write

**Fixed** by [write order without clocks](write-order.md). The regression test is `SuccessiveSuspendsTest.suspendsLoseNoAcknowledgedWrite`.
The rest of this file describes the earlier design, whose proofs and expected failures are gone.

**Found by** a scripted simulation of the cause of seed 9129084. Not run on real processes.

**How it showed.** Two voters were suspended in turn for the same time, behind cuts. A write got `OK` with a version below an earlier acknowledged one.
Stops from the latency of a write up to 66 ms did that, under every `ack_hold`.

**Cause.** The second stop restored the offset. The echo was prompt, or the stops left no [gap of 75 ms](bug-126-second-suspend.md) between packets.

**Fix.** A gap of 30 ms plus the peer's heartbeat interval between arrivals now voids late echoes. Such a gap between send times voids prompt ones too: the lost packets would have shown the first stop.
A pause of the coordinator loses no packet, and so leaves prompt echoes valid.

**What remains.** Two stops that leave a shorter gap, and still last as long as a write takes: with round trips of 4 ms and `ack_hold=off`, stops of 20 ms. By reasoning, a growing delay can also take the place of the lost packets.
Both voters then get the same input as from a burst of loss or delay, in which the two writes are concurrent. So each limit leaves shorter stops, and fails more writes without any stop.

**Tried:** 10 ms in place of 30. With round trips of 1 ms, stops of 6 and 8 ms still lost the write. On real processes on a busy machine without faults, 6 of 24,468 contended writes got `UNKNOWN`, against none. It was undone.

**Test.** `SuccessiveSuspendsTest.suspendsLoseNoAcknowledgedWrite`. `ClockKnownIssuesTest.successiveSuspendsOf20MillisLoseAnAcknowledgedWrite` is the expected failure.

**Cost,** simulated, with 500 writes of one key in a second. A cut of 60 ms gives `UNKNOWN` to 10 of them, or 32 with `ack_hold=off`, against none.
Within 500 ms of a kill, or while two voters cannot hear each other, a pause of 40 to 240 ms gives it to about 25, against at most 10. Uncontended writes are not affected.

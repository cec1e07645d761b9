# Bug 1660: updates that changed nothing starved a far region's writes

**Found by** a model that tested the fix of [bug 1503](bug-1503-unchanged-update-orders-nothing.md), on real processes. That fix had caused it.

**How it showed.** One voter was 400 ms from the others. While clients polled a held lock with `SET NX`, each `DEL` from that region got `UNKNOWN`, 10 of 10 times. So the lock was never released.

**Cause.** A batch waits at most about 200 ms for the voters' lower writes. Without all of them, even a batch that changes nothing gets a result, whose reservation discards the far write. Pollers go on until that very write succeeds.

**Fix.** A batch that changes nothing waits for the longest round trip, if that is under half of its remaining time. A later batch of the key that changes it ends the wait of both, so such an update is not delayed.

**Cost.** With a voter that far away, an update that changes nothing takes its round trip in every region. From the far region itself it takes two. There, 6 of 33 missed the default deadline in virtual time, while the key was also written every 400 ms.
From about 450 ms of round trip on, the default deadline is too short for the wait, and such updates again store results.

**Test.** `UnchangedUpdateOrderTest.pollingOvertakesNoWriteOfAFarVoter`.

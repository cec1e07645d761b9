# Bug 217: a peer's earlier suspend of equal length confirmed a low stamp

**Found by** a scripted simulation, from a model tester's lead. Not run on real processes.

**How it showed.** With b-c cut, b was suspended with its clocks for 0.8 s, and then c for as long. Meanwhile a and b acknowledged a write. c resumed and heard only b. Its write of that key got `OK`, and was lost.

**Cause.** The offset between b and c was what it had been, and the [proof by offset](bug-10-stopped-clock-without-clock-option.md) took that for no stop or a shared one.

**Fix.** b's shard offset stepped when it heard a again. The proof now needs a measurement that was adopted after the peer's last step, and before the stamp.

**Test.** `VersionOrderTest.earlierStopOfAPeerDoesNotConfirmALowStamp`

**Cost.** Reasoned: after a step of the shard's clock, only the other proofs serve until the next measurement, about 0.2 s.

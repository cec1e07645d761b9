# A peer's later suspend confirmed a low stamp

Found by the model tester of the clock fixes. b0 was suspended with its clocks and then stamped a write too low. c0 was suspended right afterwards. The write got `OK` and was lost, in 6 of 6 trials; now in 0 of 6.

c0's stop made the echo of a much later packet look timely. A late echo now counts only with the peer's current shard offset. [Bug 10](bug-10-stopped-clock-without-clock-option.md) has the details, and what remains.

Test: `VersionOrderTest.laterStopOfAPeerDoesNotConfirmALowStamp`. Cost, reasoned: a contended write whose first echoes are late can get `UNKNOWN` at a step of the shard's clock.

That left the write lost if neither voter heard the third afterwards, as a second model tester showed in 3 of 3 trials. With [bug 220's fix](bug-220-slew-confirms-low-stamp.md), 3 of 3 get `UNKNOWN`.
Test: `HiddenClockFaultTest.successiveSuspendsBehindACutLoseNoWrite`.

Shorter stops are [bug 300](bug-300-successive-short-suspends.md).

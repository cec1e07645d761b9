# A peer's later suspend confirmed a low stamp

Found by the model tester of the clock fixes. b0 was suspended with its clocks and then stamped a write too low. c0 was suspended right afterwards. The write got `OK` and was lost, in 6 of 6 trials; now in 0 of 6.

c0's stop made the echo of a much later packet look timely. A late echo now counts only with the peer's current shard offset. [Bug 10](bug-10-stopped-clock-without-clock-option.md) has the details, and what remains.

Test: `VersionOrderTest.laterStopOfAPeerDoesNotConfirmALowStamp`. Cost, reasoned: a contended write whose first echoes are late can get `UNKNOWN` at a step of the shard's clock.

**Open if neither voter hears the third afterwards.** The simulation then acknowledges the low stamp, with a first stop of 300 ms and a second of 300 or 600, at each of three placements.
With `ack_hold=off`, a first stop of 25 ms did too. It was not tried on real processes, and no fix was tried.
`HiddenClockFaultTest.knownIssueSuccessiveSuspendsBehindACutLoseAWrite` is the expected failure.

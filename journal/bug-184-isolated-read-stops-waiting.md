# Bug 184: a waiting read without a token went backwards once its node was isolated

**Found by** simulation seed 9400981 at 864061ed, in [bug 35's fix](bug-35-reads-without-token.md). It was not shown on real processes.

**Cause.** At N = 3 and W = 2, a voter returned a write that was still pending at its coordinator, and then rebooted while the third was down. A read at the coordinator had passed the gate, and waited for that entry.
Once no peer was reachable, the exception that lets reads go on without W voters ended the wait, and the read returned the old row.

**Fix.** That exception applies only while the node hears the peers that a read needs. Otherwise the read waits, and gets `DEADLINE`.

**Test.** `RecordedScenarioTest` has the scenario. Its course can change with the protocol, and there is no script.

**Cost.** By reasoning, none for new reads above confidence 0, which an isolated node fails anyway.

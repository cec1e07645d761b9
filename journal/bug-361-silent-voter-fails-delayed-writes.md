# Bug 361: beside a silent voter, a sudden delay gives `UNKNOWN` to uncontended writes

**Fixed** by [write order without clocks](write-order.md). The regression tests are `SilentVoterTest.slowerLinkInAPartialPartitionFailsNoWrite` and `pauseOfAPeerBesideADeadVoterFailsNoWrite`.
The rest of this file describes the earlier design, whose proofs and expected failures are gone.

**Found by** a scripted simulation of the cost of [bug 220's second fix](bug-220-slew-confirms-low-stamp.md), which brought it. That bug lost writes.

**Cause.** The echoes allow a stop of over 50 ms, and the silent voter gives no proof. Its stamp limit expires only 500 ms after its last packet, and never while another voter hears it.

Writes that got `UNKNOWN`, of 500 in one second, with round trips of 12, 70 and 62 ms and `ack_hold=always`. Each cell is before and after the fixes of bugs 220 and 300.

| Third voter | Keys | Peer's pause of 240 ms | of 400 ms | Link slower by 45 ms | by 100 ms | Jitter of 40 ms | of 80 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Healthy, or dead for 2 s | Distinct | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| Just killed | Distinct | 0, 0 | 0, 21 | 0, 0 | 0, 42 | 0, 0 | 0, 32 |
| Cut off from one voter | Distinct | 0, 0 | 0, 19 | 0, 0 | 0, 41 | 0, 0 | 0, 36 |
| Dead for 2 s | One | 7, 1 | 7, 0 | 36, 0 | 41, 0 | 390, 0 | 208, 0 |

**No fix was built.** In a partial partition, the voter that hears both could relay the proof. Just after a kill, no node can tell the dead voter from an isolated one.

**Test.** `ClockKnownIssuesTest.muchSlowerLinkInAPartialPartitionFailsAnUncontendedWrite` is the expected failure.

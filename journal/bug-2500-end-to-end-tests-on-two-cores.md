# Bug 2500: three end-to-end tests fail on two cores

**Found by** the project's own run of `./currant test` on two vCPUs of a busy machine, at 12465286. **Open.** [Bug 82](bug-82-unsteady-tests.md) has the earlier runs.

**How it showed.** The run took 122 minutes, 87 of them in `cli`. In `server`, `LostWritesTest.changesCursorExpiresAtAForcedRecovery` failed; 53cdf3c9 addresses that race. In `cli`, three of 206 tests failed:

| Test | Failure |
| --- | --- |
| `ReadReplicaEndToEndTest.stockClientsReadThroughRollingRestart` | One read got `DEADLINE`. |
| `ReshardEndToEndTest.clientsScansAndChangesFollowMovesInBothDirections` | "the slot's handoff outlasted the deadline" |
| `ReshardEndToEndTest.clientsThatKeepTheirSlotMapAreServedByForwarding` | "node a0 was paused" |

## Where the CPU time goes

From `/proc/PID/task/TID/schedstat`, every 10 s, at 99fe167b. The samples miss the last seconds of a thread that ends.

The test of moves in both directions used 601 CPU-seconds, and left the cores idle for 0.3% of the time. The nodes' JIT compilers took 25%, their replica threads 20%, their I/O threads 12%, and their main threads, which start them, 4%.
Each node is a session, and so a scheduling group of its own. Six nodes got about 0.3 cores each, which all of a node's threads share. Under load, the replica threads waited for a core about four to ten times as long as they ran.

These tests set `warm_up=false`, and the samples showed no leftover process. A JFR profile of an idle node had no method above 2%.

## The attempt: C2 only for cryptography

C1 alone had [failed](bug-82-unsteady-tests.md) for its lack of AES intrinsics. So `testing/run-tests` gave the nodes, below four cores, compiler directives that exclude C2 except for `com.sun.crypto.provider` and `sun.security.provider`, and turned off C1's profiling (`-XX:-C1ProfileCalls` and four like it).

In the first variant below, the nodes' compilers took 47 CPU-seconds instead of 149. But the clients wait only for their replies, so the cores stayed saturated, and the tests still failed.
**It was undone:** it showed no higher pass rate, and the other end-to-end tests, which pass without it, could not all be run with it.

Every run follows. Steal is the share of the two cores' time that the host withheld.

| Nodes' compilers | Test | Steal | Result |
| --- | --- | --- | --- |
| Unchanged | Forwarding | 0% | Passed in 55 s |
| Unchanged | Forwarding | 0% | Passed in 46 s |
| Unchanged | Both directions | 8% | Passed in 328 s |
| The attempt without `sun.security.provider`; only C1 in the other JVMs | Both directions | 0% | Passed in 185 s |
| No profiling, and C2's thresholds 1,000 times as high except for cryptography; only C1 in the test's JVM | Rolling restart | 0% | Passed in 295 s |
| The attempt | Rolling restart | 0% | **Failed** in 258 s: one read got `DEADLINE` while b0 started |
| The attempt | Rolling restart | 18% | **Failed** in its set-up: the first `SET` got `UNKNOWN` |
| The attempt | Rolling restart | 0% | Passed in 333 s |
| The attempt | Both directions | 0% | **Failed** in 166 s: see below |
| The attempt | Both directions | 10% | **Failed** in 279 s: a write was refused after a pause |
| The attempt | Forwarding | 0%, and under 2% | Passed twice, in 38 and 45 s |

The other five tests of the two classes, `HelmChartEndToEndTest` and `DistributionTest` passed once with the attempt.

## Leads

- The failure without steal was "the write was refused, and a later one of its key was accepted; last reply: this replica does not serve the slot now". In that run, one move needed four attempts.
  By reading, a write can be refused while an attempt has sealed its slot, and a later write be accepted once that attempt is given up. The client then must not send the first again. That was not reproduced.
- In the rolling restart with raised thresholds, the replica threads took 41% of the CPU time, and the nodes' compilers 9%. The share of the heartbeats, every 2 ms, was not measured. A longer interval would change the tests' timing.

**Test.** The three tests above. No deterministic test shows it, since it depends on the scheduler.

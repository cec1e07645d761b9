# Bug 82: tests that failed now and then

They failed in the project's own runs. **Fixed in part.**

| test | cause | change |
| --- | --- | --- |
| `NearCacheEndToEndTest` | It polled for a batch's hit with a backoff to 100 ms, but a hit needs the preceding read's lease of about 12 ms. After a few early misses it could not succeed. Read from the code; not reproduced. | It polls without sleeping, and also checks the hit's version. 9 of 9 runs pass. |
| The server's `OverloadTest` | On two busy cores, `writeOverloadRefusesOnlyTheConnectionThatCausesIt` timed out waiting for `PONG`. It pauses the replica thread, and `PING` gets `LOADING` once that pause is long enough. | `ECHO` is the barrier. 9 of 9 runs pass. Other cases can still meet the refusal of a write after a real pause. |
| `PurgeEndToEndTest` | Its ports, from 27,000, lie in the ephemeral range of some hosts (journal/promise-check.md), where an outgoing connection can take a killed node's port. Inferred; the failure's log was not available. | Both `TestCluster` classes use ports below 16,000. The YCSB test no longer overlaps the reshard tests' peer ports. |
| `HtmlReportTest` | Chromium logged console messages of its own `chrome://` pages. | Messages with such a source are ignored. |

## `stockClientsReadThroughRollingRestart` on two cores

Eight JVMs and nine readers saturate two cores. Starvation was the first guess, but the failures had a pattern: they began within 60 ms of a restarted voter's change to `SERVING`, and lasted 2 to 3 s.
That voter had needed 1.3 s for a step of one round trip. So it was far behind its peers' packets, and took its region's reads back all the same. That is inferred from the logs' times.

A starting replica now serves only once an echo is at most 100 ms late, or after 15 s. Until then its requests are forwarded. With that alone, one read failed just after the lag's first dip, so a lag must also have been absent for a second.
`LaggingStartTest` shows both. The cost, by reasoning, is a start that is up to 15 s later, and only while packets lag. The next failure was [bug 183](bug-183-no-redirect-to-degraded-copy.md).

| Runs that passed | Two cores | 18 cores at a load average of about 100 |
| --- | --- | --- |
| This test, before | 0 of 2 | |
| With the wait for a recent echo | 5 of 6 | |
| With the second without lag; bug 183's fix came during these runs | 5 of 7 | 5 of 5 |
| `OverloadTest` | 6 of 6 | 4 of 5 |
| `NearCacheEndToEndTest` | 6 of 6 | 5 of 5 |
| `PurgeEndToEndTest` | 5 of 5 | 5 of 5 |

The next failure was [bug 230](bug-230-stopping-node-leaves-during-a-read.md). In that run, a0 and b0 needed 17 and 23 s to recover. Replica threads took the most CPU time, and the compilers the next most.
A local cluster of up to 15 nodes kept heartbeats of 2 ms, although a node alone on one core uses 8. Using 8 whenever its nodes outnumber the cores let the voters recover in 3 to 12 s in two runs. That was undone: a model's review found that it changes the tests' timing, and avoids the slow recovery without fixing it. The results here that include it do not describe the present code.
By reasoning, writes in such a cluster take up to two of those intervals longer.

**Open.** With both changes, 5 of 6 runs passed on two cores, at about six minutes each, and 1 of 1 on four. In the failure, one read got "the deadline passed in a queue" while c0 started.

| Attempt | Result |
| --- | --- |
| Only the C1 compiler | It encrypts without the CPU's AES instructions. The replica threads took twice the CPU time. Undone. |
| `CompilerThreadPriority=15` | The forwarding test below failed 2 of 2 runs, with no fewer stalls. Undone. |

## The whole suite on two cores

[The last section](#the-whole-suite-on-two-cores-for-030) has the runs for 0.3.0, and [bug 2500](bug-2500-end-to-end-tests-on-two-cores.md) those for 0.4.0. **At first it did not pass.** The modules from `protocol` to `server` pass, as do `cluster` and `bench`. Of the eleven classes of `cli` that finished, only `ReshardEndToEndTest` fails. The later runs below cover most of the rest.

- `clientsThatKeepTheirSlotMapAreServedByForwarding` failed 4 of 4 runs, once with heartbeats of 2 ms: "the node was paused", or `UNKNOWN`. It passed once on four cores.
  By `/proc/PID/task/TID/schedstat`, serving nodes' replica and I/O threads waited for a core for up to 0.7 s, and meanwhile ran for about a tenth of that.
- `clientsScansAndChangesFollowMovesInBothDirections` ran once. A write got no reply for 20 s while two voters were degraded. That was not traced.

### Later runs on two cores

No fix was attempted between these runs.

| Tests | Commit | Runs that passed |
| --- | --- | --- |
| `cli` without `ReshardEndToEndTest` and `ReadReplicaEndToEndTest`: 124 cases, of which 2 were skipped without `valkey-benchmark` | 0a956824 | 1 of 1 |
| `stress`, `benchmarks/comparison`, `benchmarks/ycsb` | 0a956824 | 1 of 1 |
| `clientsThatKeepTheirSlotMapAreServedByForwarding`, alone | 0a956824 | 1 of 1 |
| `ReadReplicaEndToEndTest` without the rolling restart | 0a956824 | 1 of 1 |
| All of `ReshardEndToEndTest` | 0a956824 | No result: stopped after 9 minutes |
| `fuzz` | | Not run |
| `stockClientsReadThroughRollingRestart` | 651cbbb7 | **0 of 1** |
| The server's `OverloadTest` | 651cbbb7 | 2 of 2 |
| `NearCacheEndToEndTest`, `PurgeEndToEndTest` | 651cbbb7 | 1 of 1 |

In one sample of 10 s, three new voters of a reshard test, the emulator and the test's JVM used 19.0 s of CPU time. The JIT compilers took 8.1 s of it. Each replica thread ran for about 1.2 s, and waited for a core for over 5 s.

## The server's tests

`OverloadTest` passed 10 of 10 runs on two cores. Its failure on busy cores, "no replica is serving", is the reply of a single node to a write during a stall of its replica thread; pausing that thread gave the same.
Not forwarding the write changed nothing, since the replica refuses what waited through a pause of 300 ms, as documented. The case that pauses the thread itself now sends `LOCAL`, and always lets its pause count.

`CommandsTest.writeOvertakesQueuedBulkWritesExceptOfItsOwnKeyAndConnection` needed the node to parse its last commands before the bulk queue had drained. It now pauses the replica for those.
That race was read from the code. Beside six busy loops on two cores, the old form instead failed 2 of 25 runs on the order of bulk writes of different keys, and the new form 1 of 25 on a deadline.
On one core beside two busy loops, that form failed 5 of 46 runs. The test was wrong in three ways:

| Failure | Cause | Change |
| --- | --- | --- |
| Versions out of order, in 4 of the 5 | A write that waits for a round trip holds back only its own key, as documented. In two failures, the overtaken write was stamped one tick after the other. | The test has its own cluster with W=N, where no write waits so. |
| No reply to `ECHO` | Slow replies to the first nine writes shrink the `PipelineWindow` below one value of 200 KB. `CLIENT LIST` showed the last commands unexecuted behind the tenth, which waited for the paused replica. | The values have 1,000 bytes, and all commands are sent during the pause. |
| Refused or forwarded writes, in a JVM's first test | AssertJ was loaded during the pause, which so exceeded 250 ms. | The assertion follows the pause. |

The ordinary write must now overtake all eleven bulk writes, not only the last. The writes no longer wait for the bulk rate; `BulkAdmissionOrderTest` checks the order of those that do, on virtual time. The test fails if the server ignores `BULK`, or lets a write overtake its own key.
Under the same load it passed 55 of 55 runs. As a JVM's first test on one saturated core, 3 of 4 runs passed, and one was stopped after 40 s without a result. A real stall of 250 ms can still fail it.

The storage module's `PurgeTest` once copied a running node's directory while that deleted a log segment; the copy now starts again.

## Ten runs in a row on two cores, at b651feeb

Builds and other tests shared these cores during most runs, including the three that failed.

| Test | Runs that passed |
| --- | --- |
| The server's `OverloadTest` | **7 of 10** |
| `NearCacheEndToEndTest`, `PurgeEndToEndTest` | 10 of 10 |
| `HtmlReportTest` | 6 of 6; the first four runs skipped it for lack of a browser |

**Open.** All three failures were in `untaggedWritesPastTheReplicasCapacityWaitInsteadOfFailing`, with the refusals that follow a stall: twice "the node was paused", and once "no replica is serving".
Beside these runs, the server's `CommandsTest.oversizedArgumentsHarmNoOtherCommand` failed once: its forwarded `SET` of 1 MiB missed the default deadline.

## The client's tests

`ManyShardsTest` failed once in CI on busy cores: its count of client threads rose by one instead of two. By reading, an earlier test's [expiry thread](bug-390-close-reports-unknown-early.md) ended meanwhile, so it now counts only new threads.
`CommandsTest.closeFailsOutstandingCallsAndEndsThreads` raced with the end of that thread too. It now requires the other threads to have ended when `close()` returns, and waits for that one.

## The whole suite on two cores for 0.3.0

`./currant test` at d5ad2e93, pinned to two vCPUs of a busy AMD EPYC machine, in its own network namespace. It took **87 minutes**: 56 for `cli`, 12 for the simulation, about 6 for `server` and 3 for `client`. Five cases of `cli` were skipped. Three tests failed:

| Test | Cause | Afterwards, on two cores |
| --- | --- | --- |
| The client's `FailoverTest.localReplyWinsIfBothArriveDuringAStallOfTheClient`, in 2 of 2 runs of its module | It needed a second hedge, which the [reserve](bug-1230-slow-failover-from-a-starved-voter.md) denies. It passed only after seconds, by my reading when a late probe caused a suspicion. | The local node refuses that read instead. 5 of 5 runs pass in 0.3 s, and 4 of 4 fail without `readLocalReplies`. The module passes at 863ffe24. |
| `ExpirySessionTest`, seed 2 | The expiry check reported a violation outside the timing assumption. The check was corrected after d5ad2e93; which commit cured this seed was not established. | The module passes at 878016df. |
| `DistributionTest` | The run's own set-up: Maven was offline, and then refuses to deploy even to a directory. | It passes without that option. |

The whole command was not run again after these, so no single run on two cores has passed.

`ReshardEndToEndTest` passed 4 of 4 runs, in 297 to 402 s, and `ReadReplicaEndToEndTest` 3 of 3. Nothing was changed for them, and their earlier failures were not reproduced, so their causes remain unconfirmed.
The two cores are still saturated: in one sample, a new voter's replica thread ran for a tenth of the time, and waited for a core for over three quarters of it.

## Three failures at a load average of 150 to 180
Two whole runs beside other work failed these, once each. None was traced or changed.

| test | message | likely cause, by reading |
| --- | --- | --- |
| `UpdateCommandsTest.pipelinesInThreeRegionsSellEachUnitOnce` | `UNKNOWN BEFORE has passed` | A forwarded update outlasted its deadline. |
| `EarlierExportTest.onlyEarlierToolsAreRefusedRowsWithAttributes` | `the disk is too slow for the request's deadline` | A starved log thread looks like a slow disk. |
| `CommandsTest.writeOvertakesPacedBulkWritesExceptOfItsOwnKeyAndConnection` | The ordinary write got the higher version | A starved node parses bulk writes more slowly than it paces them, so none waits to be overtaken. |

## A failure on quiet cores
`ReplaceNodeEndToEndTest.replacesFrozenNodeUnderLoadAndKeepsItOut` failed in the last two of six whole runs, at 2f1742fd and 67821767, with nothing else heavy on the machine. The run before them passed, beside other load, with the same product code.
The new voter served, but acknowledged no write for two minutes. So region `c`'s client sent its writes elsewhere, or none. That may be a bug in the client's routing and not in the test; it is not traced.

## A pause in `LargeUpdateReplyTest`
In the CI at 330c2592, on an otherwise idle machine, one of its updates got "the node was paused". That run kept no trace of the pause, and it did not recur, so two likely causes were removed:

- **The heap grew during the test.** A rerun took it from 1,024 to 1,296 MiB. The thread that allocates touches the new pages, and this virtual machine needs 0.26 s for 256 MiB; a node refuses writes after 0.3 s. The server's test JVM now starts with 2 GiB.
- **Another fork shared its cores.** The test moves 200 MiB through a node, so it is now exclusive, like `OverloadTest`. Each exclusive class runs alone in a JVM of its own.

Its assertions and workload are unchanged. Both classes then passed two of two runs.
Just before those, on cores shared with the end-to-end tests, `OverloadTest.clientThatSendsItsWholePipelineBeforeReadingNeverDeadlocks` lost its connection once. By reading, a node evicts a client that makes no progress for a second; that was not traced.

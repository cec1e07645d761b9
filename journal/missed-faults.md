# Twenty faults that the checks missed

## Problem
At 72d2396, 100,000 seeds and all ten scenarios of the promise check passed. Checks from outside then found ten wrong answers, losses or leaks, and ten ways to stop the main job.
Only five of the twenty were within the seeds' reach. The others are in code that the simulation replaces with a model, or need a resource that it does not limit.

## Each fault

| fault | why the seeds missed it | why the promise check missed it | what closes the gap |
| --- | --- | --- | --- |
| 1,000 stale reads after a link flapped | Followers were limited to 300 a second, and 70% asked for p = 1. Only 3% of the seeds calibrated the estimator, and the one shard had the whole budget. | It cut one link, which leaves a node one stream. Its burst ran without a fault, beside steady followers that keep the estimator cautious. | [Bursts behind flapping links](#the-seeds), `BUDGET_SHARE`, [a new phase](#the-promise-check) |
| A timed-out write replaced a later delete | Forwarding is not simulated, and no client gave up before its node did. | Versions rose, so no rule was broken. No phase had a dead node and a cut link at once. | [A rule by send order](abandoned-writes.md) in both checkers; `LateWriteTest` |
| Stale `watermark` reads after a large flush and a stall | A flush rarely had 256 entries, a pause came once per fault, and 2% of a burst's writes had a follower. | W is always a majority, and SIGSTOP stops the readers too. | [Large flushes and stalls](#the-seeds); `StalledVoterTest` |
| Commands after a refused `MULTI` ran | No RESP | It sends only supported commands. | `CommandsTest.commandsMeantForARefusedModeDoNotRun` |
| `import` merged rows at a literal quote | No tools | It imports files that it wrote itself. | `TextFormatTest.neverMergesRowsBetweenTwoLiteralQuotes` |
| `import` overwrote repeated keys silently | No tools | Its files have each key once. | `RepeatedKeyFinderTest` |
| JVM output corrupted a backup on standard output | No tools | It uses named files. | `TransferEndToEndTest.standardStreamsCarryOnlyDataAndShareTheShellsOffset` |
| A password in plaintext; a backup with mode 0666 | No security | `secure` is configured correctly, and it inspects neither packets nor modes. | `PlaintextPasswordTest`, `AtomicOutputFileTest` |
| One wrong wall clock moved a shard's clock for a year | Drawn, but no answer is wrong, and nothing compared a version with true time. | All clocks are the same. | `WrongWallClockTest` |
| An internal error was logged as a dropped packet | The `catch` hid the exception from the `EXCEPTION` check. | It does not read the nodes' logs. | `PacketReceiverTest`; such an exception now fails a seed. |
| Write overload took goodput to zero | CPU and bandwidth are free. | 1,200 writes/s are 1% of saturation. | `WriteOverloadTest`, `OverloadTest` |
| Waiting reads of 1 MiB stalled other clients | Copies are free, and values end at 12 KB. | It reads a few large values a second. | `LargeValueTest` |
| `EXISTS` and `DEL` held 1,200 large values | No RESP | They had one small key each. | `LargeValueTest.existsAndDeleteHoldNoValues` |
| A forwarded pipeline of large values got `BUSY` | No forwarding | Its pipelines have 12 small commands. | `ForwardedLargeValueTest` |
| The process outlived a dead thread | A process dies whole. | It sends signals only. | `HostFaultEndToEndTest` |
| No retry while DNS was down | No host | Addresses are numeric. | The same |
| `EIO` from a table reopened the replica forever | RocksDB is a model. | Flipped bytes give a checksum error, which was handled. | The same |
| Connections took the storage's descriptors | No host | It stays far below the limit. | The same |
| The Java client failed at another cluster's node | No client | It has its own client, and one cluster per port range. | `FailoverTest.nodeOfAnotherClusterGetsNoRequests` |
| A dead replica caused `BUSY` for 500 ms | Writes almost never filled 512 KiB of a stream, and 1% may fail. | Its ordinary writes are too few, its bulk writes wait for 10 s, and 1% may fail. | `WriteOverloadTest.deadReplicaCausesNoRefusal` |

The tests of the late write, the four faults of the tools and the foreign node were copied into 72d2396, with only their calls of newer constructors adapted, and fail there at their assertions or calls.

Three causes recur. Traffic was drawn independently of faults, though the worst case is traffic that is timed by one. Clients behaved well. And each size stayed far below its documented limit.

## The seeds
The generator was developed against the replica of 72d2396, with only a callback added between the steps of its poll. Counters in a temporary copy showed how far each attempt got.

| attempt | seeds over the stale budget | seeds with a stale `watermark` read | what the counters showed |
| --- | --- | --- | --- |
| One family of seeds: calm reads, then bursts with optional flapping, slow flush and stalls at random preemption points | 4 of 2,000 | 0 | Most reads went by quorum. At these rates a connection lived for a few round trips, and a new one waits until the node's clock is confirmed. |
| Fewer reconnections, more bursts per seed, outages that start within a burst, stalls between steps | 3 of 2,000 | 0 | Wrong guess. The part of a burst that arrives warns the estimator, and so does an earlier burst, for 30 s. |
| Two families. Bursts start with the outage, mostly at the farthest node, and 60% of the seeds use the default settings. | 10 of 2,000 | 0 of 4,000 | At W = N, 35 seeds voted after the snapshot, and one stalled then. Writes from all regions are interleaved in a flush, so an earlier entry had already closed the gate. |
| Two or three bursts per flush, each from one region; stalls at a fixed set of steps | | 2 of 4,000 | Stalls of 3 ms end before the acknowledgement returns. |
| **Longer stalls at fewer steps, in more of the polls** | **22 of 4,000** | **6 of 4,000** | Seeds 598 and 649 are the first. |

- Only the share check finds 17 of the 22. In the other 5, the one shard exceeds the whole budget.
- 4,000 seeds took 598 s of CPU time, against 441 s before: 1.36 times, in one pair of simultaneous runs.
- A stall at a random preemption point almost always falls inside the large flush, which has a thousand of them. So `PollStalls` draws among the steps.
- Under `adaptive` and `off` the followers of a burst ask for p = 1, since those policies promise no bound for such traffic.

Both faults are now planted bugs. When they were added, seed 725 caught `unverified-estimates-are-unlimited`, and seed 432 `large-flush-votes-after-the-snapshot`.

### What the new seeds found
Seeds 0 to 7,999 at 747edac used at most 27% of a shard's share. Two failed, and a third did a few commits later. None of the three has bursts.

| seed | cause | state |
| --- | --- | --- |
| 2314 | A restart moved one voter's shard time 1 s ahead, behind a cut. A read replica relayed its entries, but not that time. A vote waits at most 500 ms for its version's time, so a write sent after the acknowledgement got a **lower version**. | Fixed: a voter raises its shard time so that it reaches the version by then (`VoteHoldTest`). Waiting instead would fail every write while the lead lasts. |
| 488 | A node with a stopped clock stamped a session's write below an earlier one that had got `UNKNOWN`. The simulated client sent no bounds. | See [abandoned writes](abandoned-writes.md). |
| 852 | 25 of 2,277 requests failed, with a round trip of 235 ms, a heartbeat of 20 ms and socket buffers of 45 packets. The streams measured 8% loss on a lossless network and sent four copies, which probably feeds the overflow. | **Open.** The seed passes before and after that commit, by chance. |

### With slot moves and purges
About 90,000 seeds at 8cec5510 had four failures. Each fix moves the seeds, so the second and third have scripts that fail without their fix. With the fixes, all 100,000 ran, and only the fourth failed.

| seed | cause | state |
| --- | --- | --- |
| 46009080 | At W = N, `SessionBound` covered a pending entry that a session had seen. | Fixed in ee4f2646, which turns it off there. |
| 46029921 | At W = N a voter's `visibleThrough` was its own clock. A restart behind a cut put that a second ahead; the node was wiped, resumed at its peer's clock, and then got the first disk back. It skipped a second of writes. By reading, 72d2396 has this too. | Fixed: the disk records only a clock that W-1 peers have reached, as at other W. |
| 46081174 | A voter was frozen while a slot left and returned. It stamped a write under its first map, and discarded it on learning of the release, while a peer counted its vote. A version was read with one copy on disk. | Fixed: a vote counts only after its stream has carried the slot's opening. Refusing to stamp while a peer reports a later move was rejected, since a status can be 500 ms old. |
| 46014748 | 19 of 1,091 requests failed, at a read replica that kept serving while it and its region's voter imported snapshots, with a retention of 6 ms. | **Open.** No answer was wrong. |

## Planted bugs that a later fix masked
Three planted bugs survived their tests after 40879df4, which deducts a possibly hidden slew from every promise ([bug 31](bug-31-unseen-slew.md)). Without that deduction, each old test catches its bug again.
The deduction covers only a fraction of a stop, so it makes none of the three guards redundant. The old tests remain, and each planted bug names a new one.

| planted bug | why it survived | new test |
| --- | --- | --- |
| `any-round-trip-confirms-the-clock` | The deduction includes the fall of the peer's report, whose other charge the planted bug removed. | `HiddenClockStopTest` stops the clock for 20 ms with a hold margin of 12 ms, and reads before the report falls. The planted bug now changes only the confirmation. |
| `one-peer-confirms-the-clock-for-all` | A thirteenth of the echo's age exceeds the default hold margin, so the delayed watermarks had expired. | `HiddenClockStopTest` uses margins of 50 and 70 ms. |
| `repeated-vote-gets-a-later-firm-time` | Voter 2 had not heard the read replica for 250 ms, so its watermarks had expired, and the read waited whatever the entry's gate was. | `LostStreamReadTest` cuts that link only once the entry is pending, and requires local reads of another key. |

The slow links of `HiddenClockStopTest` are symmetric. With a stop of 30 or 40 ms, an equal one-way delay and a margin of 8 ms, the unchanged code gave stale reads if the delay lasted 1 s, and none if it lasted 150 ms.
That is outside the timing assumption: the stop also skews the wall clock, so neither half holds when the offset is measured again.

## The promise check
`cluster link` starts a JVM, and the burst that followed it was read 104 ms or more past the horizon. The phase therefore calls the link emulator directly. With 100,000 calm reads the estimated
risk was 0.008, above the limit of 0.005; with 200,000 it was 0.0015. At 72d2396 the phase then gave **1,412 stale reads in a window that allows 1,000**, in its one run.

## Races on real threads
The simulation cannot find an error between two instructions, and it models the row cache. Each row is one short run of the jcstress tests with one step removed or moved, on x86.

| change | forbidden outcomes |
| --- | --- |
| None | 0 |
| The stamp is not read again after the copy | 397,094 torn |
| An odd stamp is accepted | 84,406 torn |
| The reuse epoch is not checked | 26 torn |
| The index cell is published before its record | 10,014 torn, 2,174 stale |
| The read mark is stored without validation or CAS | 24,897 torn |
| A slot's count falls before the row is installed | 422 stale |
| The row is read before the slot's count | 4,268 stale |
| The row is read before the snapshot | 4,345 stale, 4 of them at W = 2 |
| Both fences of the sequence lock are removed | **0** |
| The snapshot field is not volatile | **0** |

The last two survive: x86 keeps that order, and adjacent volatile accesses probably keep the compiler from changing it. No ARM machine was tried.

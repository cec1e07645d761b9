# Review of changed fault tests

A fault test that is changed after a failure must stay as strict. A model that wrote none of these changes reviewed them
from the diffs, the docs and the code at `fb6eef5`, and ran no tests. One change is weaker and unjustified: the bulk load rows.

| change | verdict | reason |
| --- | --- | --- |
| `AvailabilityCheck` treats a node as impaired while a throttled flush outlasts its fault (`afa9ca5`) | Weaker but justified by documented behaviour | Availability is required of a healthy quorum, and a disk whose flush is still delayed by an injected throttle is not healthy. The exemption depends only on the injected delay, applies only above 1 s, and ends with that delay; the success threshold is unchanged. |
| The slow disk test asserts by send time (`9813ecd`) | As strict, for the slow node | It allows no timeout at node 0 for requests sent from 2.71 s to 12 s, where the old limit of 69 overall could hide several, and the seed and workload are unchanged. It no longer counts timeouts on other nodes or outside that interval, which leaves those to the general availability check. |
| `is_documented_refusal` in `promise-check/availability.py` (`91fe447`) | Weaker but justified by documented behaviour | `docs/commands.md` already said (`9a6afb3`) that a node refuses writes for at least 100 ms after a pause of 300 ms. Only `UNAVAILABLE` writes to that node within 100 ms of its first `PING` reply are exempt, although the measured pause includes that `PING`, so a pause just under 300 ms can qualify. |
| `bench` has `fault and bulk load` rows without a latency limit (`402389e`) | **Weaker and unjustified** | These reads were subject to the 10 ms `fault_read_p99_ms` limit and now have only the success limit, while the journal records a read p99 of 190 to 200 ms beside a bulk load. `docs/contributing/benchmarking.md` describes the exemption, but no product documentation says that bulk writes suspend the latency target. |
| `compare_replicas` compares `DIGEST` (`402389e`) | As strict, for stored rows | The digest covers the count, keys, versions and values of all stored rows, where the old check compared only the versions of the scenario's keys, and a missing digest fails the run. It no longer reads each key through every replica's read path, so it does not check what a replica serves from its cache. |
| New rates and timing in `scenarios/overload.yaml` (`5a8f3ce`) | As strict, relative to peak goodput | The highest read rate fell from 2.4 to 1.4 million/s, now on 200,000 keys and one core per node, but it still lasts 60 s, the limit is still 80%, and a run fails unless it offers twice its peak goodput. The change hid no failure: the two runs recorded with it missed the limit, at 66% and 65%. |
| The adaptive hold test's warm-up is 45 s instead of 25 s (`4dfcdfe`) | Weaker but justified by documented behaviour | `d032445` fixed an undercount of refused reads, so the already documented 0.3% rule releases the shard after about 40 s; the assertions and seed are unchanged. The test now accepts a release that is 20 s later, and the "45 seconds" in `journal/estimator-results.md` was written after the change, so it is not independent evidence. |

## Recommended changes

- Apply `fault_read_p99_ms` to the `fault and bulk load` rows, and report the miss until admission control protects reads
  from bulk writes. Separate rows are useful and can stay. List the measured latency among the product's limits.
- In the slow disk test, also bound the timeouts of requests with the default deadline on the other nodes.
- Keep a p = 0 read comparison of the replicas beside `DIGEST`, at least on a sample of keys.

The bulk load rows were then removed, so those reads are under `fault_read_p99_ms` again, and `scenarios/catch-up.yaml` misses it during its bulk phase.

## A request counts in the phase in which it ends (`b24110c`)
A model that wrote neither the product nor this change reviewed it. **Verdict: the reason is valid, but the change was weaker than the reason requires. It is now tightened.**

The earlier rule was wrong in one case. A forwarded write must get `UNKNOWN` when the next phase stops its coordinator, and the check charged that to a phase that had not caused it.
But `b24110c` moved every request in flight at a boundary: reads too, with any error, in scenarios without forwarding, and into phases that stop no node.
Two bulk writes that time out at the end of a phase with 135 of them failed the run before. Moved to a phase with 1,000, they passed.

| rule | requests that count in a later phase |
| --- | --- |
| Before `b24110c` | None |
| `b24110c` | All that are in flight when it starts |
| Now | A write with `UNKNOWN`, sent to a node of another shard, whose coordinator in that node's region the later phase stopped before the reply and the deadline |

Those writes still count against 99% in the phase that caused their failure. A unit test has one such write and seven similar requests that must stay in their phase.
Even this exception can pass a run that the first rule fails, so each report also prints the lowest availability by the first rule, and
[the final record](promise-check.md#the-final-check) gives it. The tightening was committed before those runs.

## Abandoned writes in the simulation (`ec40182`, `2304cd7`)
A model that wrote neither the product nor these changes reviewed them. **Verdict: the narrower rule matches the guarantees, but these
are narrower than "no write whose sender gave up replaces a later one of its session". The availability exemption was too wide, and is now tightened.**

### The rule applies only to senders of bounds
The change excluded the failures of seeds 488 and 121687; it did not fix them. No node can: a raw token session that gives up tells the next node nothing about its first write.
With the old rule restored, seeds 0 to 1,999 of `d2f910a` pass, so that case is rare while a client waits for the node's own `UNKNOWN`. It is common once a client has a timeout of its own.
On real nodes with default settings, the local voter was paused for 170 ms, and the client gave up after 40 to 50 ms and wrote the key again:

| client | acknowledged writes replaced, of 8 |
| --- | --- |
| Plain commands on one connection, or on a new one to the same node | 0 and 0 |
| Java with `withDeadline`, this build and 72d2396 | 0 and 0 |
| Java with `orTimeout` on the future, this build and 72d2396 | **1** and 0 |
| Java with `cancel`, this build and 72d2396 | 0 and 0 |
| A raw token session with `DEADLINE` and without `CLOCK`, which moves to another node | **7** |
| Plain `SET`, and then another node | **7** |

The load average was over 100, which slows the Java client's failover, so its zeros prove little: `cancel` and `orTimeout` had the same code in both builds.
No simulated client completes a future by itself, so no seed could find that case; `bf361c5` fixed it. The client of 72d2396 also remains open to cases 2 to 4 of [abandoned writes](abandoned-writes.md#problem); that is from reading, not from a run.
The promise for one connection rests on the server's `Dispatcher`, which only the promise check and the end-to-end tests run.

### Refusals that availability leaves out
Every refusal for an expired `BEFORE` was exempt, also of a write that had not stalled. A planted coordinator that refused **every** write with bounds, and so every write of the Java client, passed 300 of 300 seeds.
Now such refusals are exempt only for one second after the first, in which a probe corrects the estimate. The same bug fails 13 of 40 seeds.
The exemption for `AFTER` stays: it covers only writes to another region, so a node that refuses wrongly still fails on its own region's.

## Two estimator tests (`d1d9acb`)
Reviewed by reading. **Verdict: the burst test is stricter, and the short-gap test is as strict about the estimator.**

- The burst test failed its *lower* limit, which only shows that the burst reaches the budget. The upper limit and all promises now apply to three seeds instead of one, with acknowledgements closer to the horizon.
- The short-gap test keeps its limits, and loses its reconnections. Their reads go to a quorum by a documented rule, whatever the estimator does. It did change a workload after a failure,
  and the test no longer notices if confirming a new connection's clock becomes slower. That costs time, never an answer.

## Three tests beside the flow control changes (`baf9184`, `60f8316`)
Reviewed by reading. **Verdict: each is as strict about what it promises, and two cover slightly less.**

- `burst_at_stall` turns off batched heartbeats, which keeps the 1 ms interval that it already asked for. Its lower limit still shows that the burst reaches the budget.
- The test of untagged writes follows the admission limit from 32 to 64 MiB, but exceeds it by half instead of by all. It has four times the client memory, so it no longer meets the eviction of incomplete commands, which is not its subject.
- `WriteOverloadTest` allowed under 1% of `UNKNOWN` from its first version, and now allows exactly 1% too. It no longer fails if nothing gets `BUSY`, so it does not show that a refusal occurs; in that case it allows no `UNKNOWN` at all.

## The feed after a backfill that loses (`88019df`)
Reviewed by reading. **Verdict: as strict.** The feed may repeat a key. The test now expects the live tombstone with its exact version, so a backfill that won would still fail it.

## Second reviews
A model that wrote none of these changes reviewed them. **One was still too wide.**

| change | verdict | reason |
| --- | --- | --- |
| Only an interrupted forwarded write counts in a later phase (`3aec745`) | As strict as its reason allows | It needs `UNKNOWN` and an outage of that coordinator before the reply. The write is still counted, and the report prints the earlier rule's figure too. |
| An expired `BEFORE` is exempt for one second | **Too wide** | Any saved write restarted that second. A voter 0 that refused every write with bounds failed only 1 of 200 seeds. It is now counted per node (`80175a9`). |
| `MOVED` from a stopping read replica | Justified | It is documented, and allowed only for that node's untagged commands during its removal. Such a write must never appear. The limit of 21 per connection is not checked. |
| The last old node's outage in `upgrade-mixed` | Justified, slightly wide | It has no peers from then on. Its deadlines are exempt too, but it runs the previous release. |

## Tests beside the clock confirmation and the client's packages
Reviewed by reading, by the same model.

| change | verdict | reason |
| --- | --- | --- |
| No scans in the script that times single reads (`ea976dc`) | As strict for single reads | Limit, seed and faults are unchanged. Nothing now bounds a scan after a disk stall, which costs only time. |
| `StoppedClockTest` replaces `ClockConfirmationTest` (`e0a5a26`) | Stricter on answers | It lost the confirmation beside a silent peer; `80175a9` restored that. |
| The adaptive hold test's warm-up is 90 s instead of 45 (`30e8b28`) | **Weaker** | It is the second increase after a failure. The evaluation already used 90 s and no safety assertion changed, but no test now bounds the release at 45 s. |
| The client's engine counts as one slice (`a29ced4`) | Slightly weaker | Ignoring its inner dependencies also hides a cycle from one of its packages through the cache to another. A new rule now forbids that. |

## Tests beside the moves and the pacer
Reviewed by reading, by the same model.

| change | verdict | reason |
| --- | --- | --- |
| `SlotMoveTest` times only single writes (`83438e6`) | **Weaker** than its reason requires | The simulated transport delays batches with or without a move. Turning that loss off would have kept them under the limit; now no simulated test bounds a batch in a handoff. |
| `RedundancyTest` (`dbbc3ea`, `29303e9`) | Stricter | The late share must be below 0.1% instead of 0.5%, at three rates and in bursts. The deleted case tested a rule that is gone. Two expected copy counts followed the mechanism. |
| `BulkCeilingTest` replaces `BulkRateTest` (`dbbc3ea`) | As strict beside reads, **weaker** without | Two cases keep their limits. The case that a load without reads fills 90% of a bottleneck was deleted, and that commit adds no equivalent for the pacer. |

## The write order, due times, clocks and generations (`98bcd6f3` to `2d4d4464`)

A model that wrote none of these changes read the diffs of the tests, checkers and guarantees, and ran the earlier form of several tests that looked weaker.
**One changed workload hid a regression.**

| change | result of the strict form | action |
| --- | --- | --- |
| `WriteOverloadTest` doubled its window, and compares goodput only with its own peak | At `7570eb31`, 43,400 writes were acknowledged in 2 s, against 89,500 at `98bcd6f3`. With the old window, a tenfold burst with the default deadline gave 23,405 `UNKNOWN`, against none. | Bug 740. A probe gave 45,335 writes/s at `98bcd6f3`, 46,366 with the new write order, and 29,887 with due times (`5148e3a6`). |
| `BulkRateTest` averages three bottlenecks | The original one reaches 0.84 against a limit of 0.9, and the others 1.15 and 1.11. | Still weaker. Repeat the strict form after the fix of bug 740. |
| The slow disk test moved its partition from 12.5 s to 12.9 s | An unlogged write now times out with `UNAVAILABLE`, which neither slow disk test counted. | Both count it, and the partition is at 12.5 s again. |
| `TrafficScenarioTest` allowed every region's writes 162 ms | They take 95 ms in the near regions and 146 ms in the far one. | The limits are 104 and 154 ms. |
| `LeaseTest` lost its absolute limit | The added round trip and heartbeat allow 149 ms. A write takes 142 ms without a lease, and 156 ms with one. | The limit applies to the write without a lease. The leased write exceeds it by 7 ms. |
| `VersionOrderTest` shortened a pause from 250 to 240 ms, and `StoppedClockTest` dropped two cases | They pass. | Restored. |
| `late_write_beside_lagging_wall_clock.py` steps the clocks 1 s later | It passes with the earlier timing too. | None. |
| `hidden_suspend_loses_write.py` counts any error as a trial | All ten first writes get `UNAVAILABLE`, so no trial has an `UNKNOWN` write. | None. `ClockQuorumTest` covers unconfirmed writes that were logged. |
| The runs with servers skipped `TOKENLESS_ORDER` if 2W > N+1 | Promise 6 has no such exception. | Removed in `db68caf4`. |

These were weaker too:

| weak form | now |
| --- | --- |
| Each of bug 185's six recorded scenarios ran one seed. | Each runs five. Before the fix, five of them failed 3 to 9 of 12 runs. |
| Seeds did not stop the interval clock while the wall clock kept running. | They do again. 400 such runs passed. |
| With servers, a hidden clock stop turned off three order checks and the checks of scans and counts, for the whole run. | It exempts only the reads of that region, without `CLOCK` or `QUORUM`, until the node has heard a peer. |
| Any pause of an I/O thread or silent crash turned off `ABANDONED_WRITE` for the whole run. | It exempts only a write whose forwarder, or whose coordinator's I/O thread alone, is absent at the close. |
| Without `hold_tokenless_reads`, `REGION_ORDER` skipped the regions that have no read replica. | It skips their reads only near a fault or move. |
| `PlainReadResolver` accepted every nil of a key once a delete of it had got `UNKNOWN`. | Each such delete explains nils only until a later write is sent. |
| `WithheldVoteReadTest` waited 50 ms after a crash. | It waits 100 ms again. |

`docs/guarantees.md` gained two conditions, which state the open bugs 10 and 380: a peer must have kept running, and `CLOCK` alone needs a wall clock that does not lag.

At `cadd5f6a`, every planted bug and estimator variant compiled except `clock-read-before-the-request` and `version-below-an-acknowledged-write`, which were then adapted.
`gained-time-hides-a-stop` was caught at `7570eb31`.

## Two simulation tests that depended on their seeds (`716a8bc2`)

The model that made these two changes wrote this section. They have had no second review.

### The lower bound of `TrafficScenarioTest.suddenFollowersStopEstimatesWithinTheBudget`

The test required a worst window of at least 0.05 of the budget in 8 of 12 seeds, and only 7 reached that after the protocol changes.
The distribution has not changed measurably. These are the runs of `simulate-traffic --scenario FOLLOWERS_1000 --ack-hold OFF --warm-up-s 10 --seed 1 --count 36`:

| commit | mean | standard deviation | maximum | seeds with at least 0.05 |
| --- | --- | --- | --- | --- |
| `e6180f52` | 0.060 | 0.033 | 0.13 | 23 of 36 |
| `716a8bc2` | 0.059 | 0.029 | 0.11 | 22 of 36 |

The test now requires a mean of at least 0.04 over the same 12 seeds, which give 0.06. The upper bound still applies to every seed, and the seeds run in parallel.
Neither lower bound implies the other: the old one allowed a mean of 0.033, and the new one allows fewer seeds at 0.05.
The table gives the failure rates in 20,000 samples of 12, drawn with replacement from the 36 shares of `716a8bc2`.

| shares | old bound | new bound |
| --- | --- | --- |
| As measured | 53% (46% with those of `e6180f52`) | 1% |
| Multiplied by 0.75 | 75% | 25% |
| Multiplied by 0.5 | 100% | 99.6% |

Both bounds detect a halving. The new one fails less often for a smaller decrease, but the old one also failed half the time without any.

### The expected failure `knownIssueStopOfEveryClockInARegionGivesStaleReads`

The recorded scenario of bug 433 no longer breaks `CERTAIN_READS` in any of its 100 run seeds. The reason was not traced. Bug 10 is still open.
The test moved from `RecordedScenarioTest` to a script in `RegionSuspendTest`: a voter and its read replica are partitioned from the other voters and stopped for 1 s, with a hold margin of 100 ms.
Each of the seeds 1 to 30 breaks `CERTAIN_READS` if every clock stops, and none has a violation if the kernel sees the suspend.
The test requires both results in each of the seeds 1 to 3. The recorded scenario still runs with a suspend that the kernel sees.

## Slow nodes, upgrades, write pacing and the seeds' checks (`be867723` to `34eec040`)

A model that wrote none of these changes reviewed their diffs. It ran none of the tests, and found no change that hides a known fault of the product.

| Change | Verdict |
| --- | --- |
| `541bf4dc`: the promise check accepts `MOVED` from a stopping node | **Weaker than the docs.** It also accepts `MOVED` for writes, which are never redirected because that could reorder them. The server redirects only reads today. Limit the exemption to reads. |
| `36e21400`: `UpdateHistory` accepts the error that asks for `finalize-upgrade` | **Weaker than the docs.** It also applies after the finalization, so this check would pass a node that refuses updates forever. End it once all nodes have the new level. |
| `3fa00041`: `WriteOrderCheck` allows one more link delay after a hidden clock stop | Weaker, and justified: the guarantees exempt a lagging coordinator. It covers the whole run, not only the time after the stop. A session's own order has no tolerance. |
| `3fa00041`: a cancelled write may take effect until its deadline | Weaker, and justified by the Java client's docs. It allows 1 s from the cancellation, even for a shorter deadline. `CALL_ORDER` still covers such writes. |
| `4889c0aa`: `VersionResolver` | Stricter: an acknowledged `SET` that was not stored needs a committed, overlapping `SET`. The skipped commands stored and returned nothing. |
| `4889c0aa`: `OrderPromises`, `History`, `KeyCountCheck`, `ShardScanner`, `PlainReadResolver`, `RecordedScenarioTest`, `WithheldVoteReadTest` | Stricter. |
| `4889c0aa`, `05fd899f`: failed `CHANGES` calls, `BUSY` after a freeze, and scans that lack memory | Weaker, and justified. Each allows documented errors under their conditions, and no wrong answer. |
| `3fa00041`, `05fd899f`: `mayAwaitStartHold` | Weaker, and recorded as bug 830. It applies after any fault, although the bug needs a restart. |
| `44b46905`: two cases of `SlowNodeTest` use p95 | Weaker, and recorded as bug 850. Only the read replica's p99 has an expected failure; nothing checks the forwarder's. |
| `44b46905`: `LostStreamReadTest`, the script of bug 263; `d9b2a4a3`: `GenerationTest`; `74b3cd71`: `EarlierReleaseEndToEndTest` | Stricter. |
| `fc675cdd`: the floor of `WriteOverloadTest` falls from 36,000 to 31,500 writes/s | Weaker, for an intended trade-off: new cases require that under 1% of the reads wait at that rate. |
| `fc675cdd`: `BulkRateTest` | Stricter in form. Its reference is the rate of ordinary writes, which that commit paces, so it should also have an absolute floor. |
| `7a2da608`: 10 smaller packets per millisecond; the MTU script | As strict in bytes. The script has a smaller MTU and a quorum read, but observes only 6 s for a limit of 5. |
| `baeb2625`: `StoppedClockTest` sums three seeds | Slightly weaker: seed 1 alone fails, at 47% against 50. By the commit's figures its hits in the partition fell by 2%, and its healthy ones rose by 20%. |
| `7bbb0226`, `ac9d3fe2`, `355eb48d`, `16c5fc08` | As strict. Each changes the setup so that the trigger occurs again. |
| `9f584da6`: `upgrade-mixed` | Replaced by checks of the supported upgrade. It no longer checks that nodes of 0.1.0 and later ones refuse each other. |
| `df155730`: the cut in `checkout-faults.yaml` comes first | Justified if the overlap left no quorum, as its author reports. The author had not rerun it. |

## The exemptions for updates, upgrades and expiry

A model that wrote none of these exemptions reviewed them, and tightened five. With the first four, seeds 0 to 399 pass, and none had hidden a failure there.

| Exemption | Verdict |
| --- | --- |
| The promise check accepts `MOVED` from a stopping node | **Tightened** to reads. Its self-test asserted that a `SET` may get it, and now asserts the opposite. |
| `UpdateHistory` and the availability check accept the error that asks for `finalize-upgrade` | **Tightened** to requests that were sent while some node lacked the level. The availability check had accepted any `ERR`, for the whole run. |
| An early `UNKNOWN` on an updated key, while some voter is unhealthy | **Tightened** to the two documented causes: a plain write that an update overtook, and an update whose receipt is lost. |
| `mayAwaitStartHold`, for bug 830 | **Tightened** from any fault to the start of a voter. The bug showed in 2 of about 15,000 runs, so these seeds say little about the new bound. |
| `DEADLINE` for a read of an expiring key on slow links | **Tightened** to the error of a read that waited for a rewrite. It had covered every `DEADLINE` of such a key. |
| An update is not counted if its timeout is below 20 one-way delays | Justified: that is two attempts of five round trips. Updates with the default deadline still count on the standard links, and those with the long timeout on slower ones. |
| A read of an overdue row in a moving slot, for bug 970 | Weaker, and recorded as a known issue. It covers one error of the moving keys, but during the whole move, although the bug needs a closed slot. |

`ExpiryCheck` now judges a deadline that is not final by the nodes' deadline clocks, and a final one by the shard's time, as [bug 901](bug-901-corrected-wall-clocks-shift-expiry.md) requires.
It takes those clocks from the product, so only `CorrectedClockExpiryTest` and the promise check compare them with the true time. The author of that change wrote this paragraph.

## Deadline clocks, compression, `FALLBACK` and the client's failover

A model that wrote none of these changes reviewed their diffs, and ran only what is stated.

### `ExpiryCheck` (`53c892e1`, `d3564f7f`)

**Verdict: weaker, and more than bug 901 requires.** The check now takes both the deadline clocks and a final row's lead from the product, so it no longer sees an error in either.
Before, the deadline was compared with the shard's time, which the expiry code does not set. Three planted bugs, on the first seeds with at least four expiring keys:

| Planted bug | Seeds that fail | `CorrectedClockExpiryTest` |
| --- | --- | --- |
| Reads take a final deadline as 100 ms earlier | 3 of 6 | Not run |
| The sequencer stores a lead that is 100 ms too low, which looks the same to a client | 0 of 16 | Fails |
| The deadline clock is 300 ms ahead | 0 of 6 | Fails |

So a constant error is caught, but one that needs a fault, such as [bug 1151](bug-1151-unmeasured-links-shift-expiry.md), passes the seeds.
The check also keeps the highest deadline clock so far, so one forward step excuses early expiries until the time has caught up. `d3564f7f` adds a third sample to a minimum, which is slightly weaker, and justified because that clock can step back.
To restore it, compare the deadline clocks and stored leads with the true time in every run in which most wall clocks are correct. [`MajorityWallTime`](bug-1114-seed-expires-a-key-early.md#an-independent-bound) now does that for the clients' observations.

### Other changes

| Change | Verdict |
| --- | --- |
| `d278154d`: tests of streams use values that do not compress | As strict where it was applied, but **two tests had lost their trigger**. They overflow a stream with 128 KiB of zeros, and a trace showed no overflow in `newStreamRepeatsTheConflictOfAVote` and `readDoesNotWaitForAPendingEntryBelowTheVisibleRow`. They and `SmallMtuTest` now use random bytes, overflow again, and pass. Other tests were only searched for such values. |
| `fdaf4e81`, `f6aeddb0`: tests of disks use such values | As strict. No limit changed. |
| `f0c3972e`: `overloadMakesNoReadWait` offers four windows | Stricter: more load under the same limits. `OldSlotMapVoteTest` moves about half of the slots in its overflow case, including those of its keys, and is as strict. |
| `0b291f0a`: `RedundancyTest` runs at level 1 | As strict for that level. `WindowParityTest` has limits of its own for level 2, which were not compared with these. |
| `3fb36330`: `ExpirySessionTest`, and one set of reads per deadline | Stricter: any violation fails it. The workload loses only repeats for one deadline. |
| `a7c7ff5b`: `MassExpiryTest` replaces a script | As strict about the cause, since no request may fail. It no longer runs `backup` or the server's scan. |
| `0298dafa`: a cancelled write gets the margin of `UNKNOWN` | Weaker, and justified: the client documents that wait. It also covers a cancelled write that was not waiting. |
| `8b4534a9`: `RegionFailoverTest` | Weaker in one limit, 450 trials instead of 400 and not counting the first 220 reads, for an intended change. Its time of return is bounded more tightly. |
| `bcd96dd8`: `SendCoalescerTest` | As strict. Its expected values are unchanged, and new cases cover shorter delays. |
| `6b3c32a8`: `ErrorBudgetTest` uses the last voter | As strict. |
| `0ae2201a`: `DEADLINE` for overdue rows | Weaker. The section above has narrowed one exemption, and the other is bug 970. |
| `15cdbaf3`: the seeds send `FALLBACK` | As strict for other reads, of which a third of the seeds send 30% fewer. Only a read that asked for a fallback and got one is exempt. With servers, such a read is checked as confidence 0 even if it states more, which replaces reads that were no stricter. |
| `eee0663b`: `ExcludedSurvivorTest` erases both disks first | As strict. The assertion is unchanged, and the earlier order let a voter with its rows answer. |
| `70d1f0f8`: `UpdateCommandsTest` warms up | As strict as before `af7b979c`, whose resends it removes. It no longer meets cold code. |
| `94044c7b`, `1b216414`: narrower exemptions | Stricter by their descriptions; their diffs were not reviewed again. |

## The write floor and reading regions (`53b19273`, `5fb29481`)

A model that wrote neither change reviewed them.

### The 5% in `StallingVoterWriteTest`

**Verdict: sound.** The test is new, so it replaces no stricter one. Five seeds gave the same count. With planted changes of `WritePacer`, these many of 6,000 reads waited, against a limit of 300:

| Planted change | Waiting reads | Result |
| --- | --- | --- |
| None | 87 | Passes |
| The ordinary floor is 1.1 times as high | 297 | Passes |
| 1.2 times | 1,039 | Fails |
| 1.5 times, as if the failover floor always applied | 2,000 | Fails |
| The failover floor is twice as high | 293 | Passes |
| Ten times | 588 | Fails |
| No failover floor | 87 | Both failover cases fail |

So it catches the mistake that it was written for, but not a tripling of the waiting reads. A limit of 2% would. The 5% guards against a regression, and does not show a p99 of 10 ms: 1.45% of the reads already wait in this overload.

### Two hops for sessions in a reading region

Reviewed by reading. **Verdict on `LimitChecker`: justified in kind, but looser than its reason.** It changes only a latency limit, for session reads in a reading region during a node's fault, which no earlier scenario had.

- It allows twice the region's longest link delay: 140 ms in `reading-region.yaml`. With `a0` dead, the slowest path is from `b` through `c` to `d`, 31 + 70 = 101 ms, and the run measured 96. A regression of about 40 ms would pass.
- It also applies if the faulty node is a read replica or belongs to another shard, where one hop of 70 ms suffices.
- It was raised after a run had missed it, and no test of `bench` covers it.

The exact tolerance is the slowest path through two live voters, and only while a voter of the key's shard is faulty. That is not done. `ReadingRegionTest` does use the exact path for the writes' latency, with a lower and an upper bound.

**Verdict on `OrderPromises`: as strict.** It has no limit of hops. Its exemption for regions without a read replica now looks up each read replica's region, instead of inferring it from their number.
That gives the same result in every earlier scenario, and does not exempt a reading region.

## The last fixes of 0.3.0 (`5deffec6` to `863ffe24`)

A model that wrote none of these changes read the diff of every changed or deleted test, check and script. Unless a row says so, it did not run them. No change hides a loss or a wrong answer that it could find. Some are weaker in one respect, and two planted bugs are unproven.

| Change | Verdict |
| --- | --- |
| `f34d70ea`: `bench` applies no limit to a stock client's requests that go to the faulty node | **Weaker, and wider than its reason.** The latency target covers only plain reads at healthy nodes. But the row also drops the limits on failures, covers writes, and applies to every fault of a node, including a graceful restart. Staleness is still checked. Since this review, writes and graceful restarts have their limits again. |
| `fe6c8576`: `ExpiryCheck` skips a plain write that a result passed over | Weaker, and justified: such a write can take effect just before the later one. The write must be unacknowledged at the observation and never read. The later write need not have committed, which is looser than that reason. |
| `964da87a`: `ExpiryCheck` accepts a deadline that the median wall clock has reached | Weaker in that window, and justified, since this is the documented deadline. Stricter overall: its earlier bounds all came from the nodes under test. |
| `f3624eb3`, `fe6c8576`: the new bounds need the timing assumption, and gain a link's delay | They narrow only what `964da87a` added. What remains is loose: 30 ms or more, the extremes of the whole run, and **no independent lower bound on a final deadline in any seed with a restart or a move** (bug 1301). |
| `4f87a5cf`: an exempted `FALLBACK` read sets no position for later reads | Weaker, and justified: promise 5 counts it as a read at confidence 0. |
| `4f87a5cf`: `FasterLinkTest` | Stricter for changes of 10 ms and more. **Its row for 5 ms, which allowed no quorum read at all, is gone**; only `PeerClockTest` covers that case, without a server. |
| `unmeasured_links_shift_expiry.py` became `DeadlineClockErrorTest` | Stricter: 5 or 30 ms instead of 100, and it runs in CI. The deleted script saw no early expiry in 7 runs at `878016df`. |
| `8782afbf`: `ImportJobTest` | As strict. The old case is now that of a finished run, and a live run is still refused. |
| `d6e64f3c`: `FallbackTest` | Stricter. `readFailsIfTheRegionLacksItsSessionOrTheKeysExpiry` keeps the tagged case. |
| `abe9d3df`: `cursor_outlives_erased_shard.py` has two voters and no markers | Stricter for the bug. The script no longer covers a shard of one voter. |
| `9df5ec7d`, `d6a486db`: expected failures became regression tests | Stricter. |
| `7a1b052c`: `PurgeFaultTest`; `b08af490`: more expiring keys; `6296feec`: the count of `DEL` | Stricter: supersets of the earlier cases, under the same limits. |
| `ccc08f20`: `RecentVersionsTest`; `ad854e6e`: `FailoverTest`; `863ffe24`: `AtomicUpdateTest`; `4cd235c6`; `dedcae7d` | As strict. Only their setup or helpers changed. |
| `4f13ab76`, `0830896a`: three planted bugs follow the code | The mutations are equivalent. **`server-overlapping-writes-are-not-forwarded` and `past-392-rerun-ignores-an-erased-shard` were not shown to be caught** in their new form. |

## The first fixes of 0.4.0 (from `94ced6fb`)

Five testers, all models that wrote none of these changes, read the diffs of the tests beside the fixes that they attacked. The changes of the last 20 commits were read by nobody else.

| Change | Verdict |
| --- | --- |
| `751ef7fd`: `ExpiryCheck` | **Weaker,** also at feature level 2. Beside quick restarts, any deadline may pass 1 s early instead of 30 ms. `mayAwaitShardTime` and the shard-time branch of `mayHaveExpiredByEnd` exempt every row, and `findStoredVersion` accepts any row with a deadline. The bounds by wall clocks remain, and seeds with the server's restart delay have a stricter one. |
| `751ef7fd`: `StampZonesTest` allows 8,192 instead of 4,096; `OverdueRowHandoffTest` and `HandoffExpiryTest` have other timings; three tests of final rows run at level 2 | They follow the new design. |
| `OpenSeedTest` lost its pinned seeds | **Weaker.** Those of 1505, the handoff's expiry and the import's false alarm are fixed. The others only took another course, and their bugs have no test. |
| `ClusterInitEndToEndTest` needs a second restore for one key | **Weaker:** that restore's exit code is not checked. |
| The expected failure of bug 6 has a harder trigger | It shows what remains. CI does not run the script's fixed variant, `--silent`. |
| The tester's script of 1506 accepts exit code 3 if all keys are named | Stricter: it judges four keys, not one, and fails on 0.3.0. |
| The tester's script of 1523 ends the stall after 3 s | The read now waits for the stalled thread, and gets no reply until then, not even `DEADLINE`. A second tester repeated the adapted case. |
| The refusal of a reading region at level 1 moved to `EarlierReleaseEndToEndTest` | As strict. That test's comparison now omits keys that start with `table:` or `log:`, which it reads one by one. |
| `UpdateOverloadTest`: three senders may get `UNKNOWN` | **Weaker** than when it was added with the partial fix of 1546. It is now an expected failure of that bug, with the same workload, seed and limit on goodput. |
| `SlotMoveTest`: the far region's batched writes may take over 1 s | **Weaker.** It is the expected failure of [bug 1806](bug-1806-slow-batch-in-a-handoff.md). Nobody else has checked it. |
| `testing/run-tests` | The same modules. It would have missed a group that died before its tests, which is corrected. |

## The work on the tail at full size (from `91660b89`)

A tester, a model that wrote none of them, read every changed test up to `8b29185b`. Later commits only add tests, among them expected failures for what stays of 850 and 1401.

| Change | Verdict |
| --- | --- |
| `TransferPacerTest` | **Weaker.** It required 50 MB/s under a constant signal, where the new pacer sends 1 MB/s by design. It now requires 20 MB/s under a signal that is on for at most half of the time. Nothing tests a signal between 50 and 99%, the reply backlog, or the renewal of the log's pin. |
| `ArchitectureTest` | Lets `bench` use `client.internal.trace`, and forbids that to all others. |
| `CongestionSignalTest`, `UpgradeFinalizerTest`, `SlowNodeTest` | Stricter. Three expected failures became ordinary tests. |
| All others | As strict, or additions only. Two planted bugs follow the code, and were not run. |
| The new test of deferred votes | Its author lowered its flush delay from 200 to 100 ms after it had failed, since two such flushes exceed the deferral of 250 ms. Nobody else has checked that. |

## The later fixes of 0.4.0 (from `a2d4aa33`)

A model that wrote none of them read the diff of every changed or deleted test, check and script, and ran nothing.

| Change | Verdict |
| --- | --- |
| `59be8e6d`: the seeds' raw clients and two cases of `RequestFaultTest` send `UNLINK` instead of `DEL` | **Weaker.** The checks of order, staleness and availability no longer see a `DEL` from these clients. `DeleteSeedTest` checks only the counts, for one key beside `SETNX`, on 24 seeds, and limits no failures. The promise check still sends `DEL`, but CI does not run it. |
| `55970507`: `SlotMoveTest` no longer requires a call of 1 s | **Weaker.** Bug 1806 is open and has no expected failure. Its exemption remains although this seed no longer needs it, so the far region's batched writes can become slow unnoticed. |
| `OpenSeedTest` lost seed 50004368 | **Weaker.** The seed took another course. `FarWriteBesideUpdateTest` shows its cause, but not its failure rate. |
| `7a576e7f`: `DiskSpaceTest`, bug 1190 | Another workload and disk model, which omits a running compaction's output. It **cannot show that the rounds never fill the disk**. The old case still expects a refusal. [A later test](bug-2440-snapshot-rounds-stall.md) counts that output. |
| `7a576e7f`: `PendingEntryLogTest` replaces a case of `RecoveryTest` | It checks that the entry is logged again. **No test measures the log's size** while an entry stays pending. |
| `7a576e7f`: `CompletenessMarkerTest` accepts steps of up to 4 s | Weaker by design: a restore within 5 s of its snapshot keeps the proof. What stays of bug 1747 has no expected failure. |
| `2447c146`: `UpdateOverloadTest` compares one sender with its measured peak | Justified, since the target is relative to the peak. The old expected failure needed 4,800/s to end; 4,000/s now passes. Stricter for three senders. |
| `9f3c944e`: `LateLossRecordTest` delivers a withdrawal first | Justified: the old input is that of bug 2160, for which `ExcludedSurvivorTest` now requires a rebuild. |
| Expected failures of 380, 401, 585, 722, 1328, 1563, 1723 and 1751 have narrower triggers | They show what stays, and the old cases became ordinary tests, except in the scripts: **CI runs none of `--proxy` (380), `--gap` and `--reshard` (401), or `--named` (394)**. |
| `CommandsTest` accepts any `expires` and `avg_ttl` | Justified: they are estimates now, and `KeyspaceInfoTest` checks the count. |
| `ExpiryCheck`, `MajorityWallTime`, `ReplyCheck`, `run-planted-bugs`; skips that fail in CI; `SlowClientTest`, `SlowNodeTest`, `PurgeFaultTest`, `LargeValueCompactorTest` | Stricter: fewer exemptions, 10 ms instead of 30, or more cases under the same limits. |
| Expected failures of 581, 724, 830, 1301, 1302, 1726, 1737, 1738, 1739 and 1911 became ordinary tests | Stricter. The narrow cases that stay of 581, 724 and 1911 have no test. |
| All others | As strict, or additions only. Ten planted bugs follow the code, and this review did not run them. |

The documents now promise less in these cases:

- `DEL` of one key has the latency and the limits of an update, and `CONFLICT` can raise a key's version.
- A read at a key's deadline waits for a link's delay at a read replica. After two voters start with disagreeing wall clocks, it can get `DEADLINE`.
- A restart also needs both peers if the only peer paused for 5 s while it was alone. `FORCERECOVERY` also needs other shards, or `IGNOREMOVES`.
- An import can start over after all shards were erased, and a backfill can replace a restored row.
- On a full link, the Java client's `BUSY` can take three quarters of a read's deadline.
- With `@shard`, `DBSIZE` counts a shard's initial slots instead of its current ones.

## Answers to that review

| Finding | State |
| --- | --- |
| The raw clients sent no `DEL` | They draw `DEL` or `UNLINK`, and `RequestFaultTest` sends `DEL` again. |
| `SlotMoveTest` exempted the far region's batches | The exemption is gone: [the simulation's injected batch faults](bug-1806-slow-batch-in-a-handoff.md) caused the delay. |
| `OpenSeedTest` | Deleted. Its last two seeds were bugs [2420](bug-2420-receipts-overflow-a-small-stream-buffer.md) and [2421](bug-2421-far-voter-makes-bursts-busy.md), which have scripted tests. |
| Exemptions in the seeds' checks | Two name a bug, 10 and 970, and both are open. |

## The last fixes of 0.4.0 (from `12465286`)

A model that wrote none of these changes read the diff of every changed, deleted or new test, check and script, and ran nothing.
It found no weakening that hides a broken promise outside the known issues.

| Change | Verdict |
| --- | --- |
| `f12c87da`, `9d823c61`: `ReplacedAccesses` | **Weaker.** Among four or more pipelined plain writes of a key, the deletes before the last write, the unstored `SET`s and the reads that agree with them leave all order checks. The guarantee of a write "or a later one of its key" allows the merge. But the later write need only commit at some time, so **a reply before that commit would pass**, as would a wrong order around a delete that was stored. `WriteRunTest` scripts the refused and the unknown outcome. |
| `661eb71d`: `ABANDONED_WRITE` exempts a close within 22 ms of the handshake | **Weaker**, after seed 364 failed. The exemption is narrow, and the case belongs to open bug 6: the node must answer a half-close. The case has no expected failure of its own. |
| `37155dd0`: `SlotMoveTest` | **A limit rose.** With injected batch faults, the near regions' batches and all backfills may take 1.1 s instead of 1 s. Stricter overall: the far region had no limit, and a new run without those faults keeps 1 s for every call. |
| `f7279adf`: `DeleteCountTest` and `DeleteSeedTest` send `DELIFEQ` instead of `DEL` | **Weaker**, since the fix of bug 1723 was undone. Release 0.3.0 promised no exact count, and `DEL` joins the expected failure. The case of a hash is gone. |
| `f78563b0`: a peer that shared a clock stop no longer ends the exemption | Weaker but justified: the guarantee needs a peer that kept running. The limit of 2 s stays, and `RegionSuspendTest` now runs without the exemption. |
| `5c8af036`: the core simulation's backfills ignore losses | As strict about versions. These clients never meet the new refusal, which `LostWritesTest` checks. |
| `ebb3729e`: `MissedMoveTest`, bugs 37 and 116 | They can no longer skip themselves. A constructed cursor and an injected tombstone replace the real catch-up of three voters. |
| `a8a00e1b`: `OpenSeedTest` deleted | Justified by scripted tests of both causes. The burst in `SmallStreamBufferTest` would also pass if every update got `BUSY`. |
| `53cdf3c9`: `LostWritesTest` repeats `CHANGES` after `UNAVAILABLE` | As strict about answers, since a page still fails. It accepts a longer outage. |
| `b4f7bd92`: `DeadlineReplyTest` has other round trips | Changed after a failure, to make the row final before the read, as the test intends. It does not assert that precondition. |
| `SlotDiscoveryTest`, `UnchangedUpdateOrderTest`, `HandoffKeyCountTest` | Justified: the old expectations contradicted the promises of `cluster_state`, `IFVERSION` and `DBSIZE`. |
| Expected failures of 1549, 1661, 1751, 2040, 2043 and 2047 have narrower triggers | They show what stays, and ordinary tests cover the old cases. That of 2046 became an ordinary test. |
| All others | As strict, or additions only. |

| New tests | Limit |
| --- | --- |
| Expected failures of 155, 1740 and 2044 | **A fix need not change their result.** The first seeds the JDK's TLS engines itself, the second has no topology, and the third sends no `GETDEL`, so it asserts an ordinary restore. |
| Expected failures of 1749 and 1803 | They accept a transient `LOADING`, and a p99 above 10 ms from any cause. |
| `DiskSpaceTest`, bug 2440 | It samples real compactions every 2 ms, so it depends on timing and can miss a peak. It failed only 8 of 14 runs without the fix, and `53cdf3c9` has since changed its setup to remove a race. |
| Expected failure of 1801 | It requires over 4 s of wall-clock time. Load cannot fail it, but can hide a fix. |
| `StarvedClientTest` (510 and 650 ms; any of eight seeds), `ForgedTokenTest` (2 ms), the new cases of `FallbackTest` | Deterministic, but they depend on their seeds' courses, so an unrelated change can fail them. |
| `earlier_client_update_overtakes_write.py` | CI does not run it, since it needs the client of 0.3.0. |

# Independent checks of 9bc03b84 and of its fixes

Every tester is a model that wrote none of the code that it checked. A number names a file `bug-NN-*.md`. [Storage](storage-leads.md) and [import](bug-import-leads.md) have more leads.

## Testers of 9bc03b84

| Area | Found | Tried without a find |
| --- | --- | --- |
| Core | 104 to 107, 116 | Six recorded runs with 2 to 5 regions and 2.9 million reads. A paused forwarder under loss: 0 of 156,000 reads went backwards. Two old disks across a purge at 3 of 5, though their overlap was not confirmed. |
| Clients | 102, 103, 114, 115 | Eight loads of 45 to 130 s with near caches, tokens, Jedis, the feed at read replicas, TLS, `replace-node` and reshards. Roles of 17 commands. |
| Operator's tools | 108 to 113 | About 30 random steps of upgrades, reshards and old or wiped disks under load. Export and import of 13,087 special rows. An old `rows/` after a purge. |

One load seemed to read nil at a live value's version. Its checker compared versions without their keys. Corrected, it passed 4.4 million reads after the first fixes, and reported two keys with one version, as two shards may give.

## Testers of the fixes

Each had 25 to 30 minutes on a busy machine. Every group had a find, and most of those were caused by a fix.

| Group | Found | Only read, or not reached |
| --- | --- | --- |
| Slot moves; cut to 12 minutes | 116's fix brought 60 back | 8, 23, 29, 37, 50 to 52, 62, 63, 68 to 70, 101, 110, 111 |
| Storage | 117, 121, 122 | 11, 45, 47, 66, 106 |
| Import | 39's fix missed headers, and refuses some valid rows | 15, 17; `restore` and `delete` under faults |
| Clocks | 118, 126, 127 | 31 |
| Java client | 2's fix kept a slot blocked; 64's can be slow | 21, 25, 34, 54 to 56 |
| RESP | 59's fix deadlocked; 6's missed a `QUIT` | 33, 49, 65, 67, 114, 115 |

Data directories of 72d2396 and 9bc03b84 opened whole, including those that 9bc03b84 had left stuck by 42, 43, 44 and 46.

## Testers of 9c863e47

The load average was 70 to 170, so none of them judged availability or latency.

| Area | Found | Tried without a find |
| --- | --- | --- |
| Recorded histories | 136, 139, 156 | Eleven runs with 2, 3 and 5 regions, clock and disk faults: 5.9 million reads and 842,000 writes. Four stale plain reads followed a suspend (10), and one `UNKNOWN` write won after all voters were suspended (118). 1,621 unusual keys. |
| Clients | 133 to 135, 137, 140 | Eight runs with 8.1 million reads, near caches, scans, the feed, an upgrade, and the Java clients of both releases. 100,000 RESP commands. |
| Operator's tools | 151, 191 to 196 | Upgrades from both releases, with their tokens, cursors and backups. Backup and restore on full disks. Own certificates, and files saved on Windows. |
| Follow-up fixes of 2, 6, 31, 59, 118, 121, 122, 126, 127 | 59's fix starved; 118 at 2 of 3; 138 | Their scripts pass. 2, 121, 122, 126 and 127 got nothing more. |

## Testers of the next fixes

| Group | Found | Held | Not run |
| --- | --- | --- | --- |
| Import: 12, 17, 38, 39, 141, 142 | Faults in the fixes of 17 and 39 | 41,935 writes that raced with resends under faults | Resends beside purges or clock faults; the two follow-up fixes |
| Reads: 35, 59, 64, 75, 132 to 137 | Five faults in 35's fix, one in 132's | 575,000 operations without a token; 2,175 feed passes across nodes | 35 with clock faults or `ack_hold=off` |
| Recovery: 61, 112, 117, 139, 151, 155, 156 | 117's fix could set the serving voter's disk aside; 112 was wider; 157 | Eight forced recoveries under load | 47, 152 to 154 |
| Moves and readiness: 191 to 197, 78, 80 | 198, from 193's fix; 199 | Fifteen reshards under faults | 191, 192, 194, 195, 197, 198; 72, 171 |
| Follow-ups: 35, 112, 117, 132, 157, 182 | One more fault each in 35's and 132's fixes; costs of 112 and 182 | Nine forced recoveries; 74,000 operations without a token | 181; forced recovery with read replicas or moves |

## Testers of e6417e89, and of the fixes that followed

Each had four to six cores of its own.

| Area | Found | Tried without a find | Not run |
| --- | --- | --- | --- |
| Recorded histories | 223 to 225, 250, 282 | Twelve runs with 3.35 million reads and 507,000 writes; 33 phases of availability | Four regions; 3 of 3 |
| Clients | 242 to 244, 246 | 799,000 reads of the Java client; four stock clients; the examples | The YCSB binding |
| Operator's tools | 247 to 249, 266 | 227,000 writes beside transfers, nine power losses and three upgrades | `backup`, `restore` |
| Earlier fixes without a tester | 260, 261, 263 to 265 | 35, 47, 72, 74, 132, 140, 152 to 154, 171, 181, 183, 184, 191, 192, 194, 195, 197, 198 | 131 |
| 138, 215 to 219 | 220 to 222; the remainders of 126 and 224 | 15,843 writes under 64 faults | 216 directly |
| 192, 199 to 207, 248 | 208; the remainder of 207 | Six directories of 9bc03b84, five in a move | 201, 205 |
| 241 to 247, 249, 250 | A fault in 250's fix; a remainder of 6 | 2,000 half-closed writes | 230, 240, 245, 275 to 277 |
| 260 to 266 | | Eleven runs | 262 |
| 278 to 283 | The remainder of 280 | 4,147 `DBSIZE` replies | 281; the trigger of 279 |
| 220 to 223 | The remainders of 220 and 223 | | |

## Testers of 0a956824, and of the fixes that followed

| Area | Found | Tried without a find | Not run |
| --- | --- | --- | --- |
| Recorded histories | 350, 351 | 15 runs with 7.1 million reads and 1.26 million writes, at eight quorum settings | TLS; many estimates |
| Clients | | Two runs of the Java client with 762,000 reads | Stock clients, YCSB, TLS |
| Operator's tools | | Upgrades from both releases with their tokens, backups and clients; 21 backups under faults | Most of the runbook |
| Earlier fixes without a tester | | 205, 208, 230, 240, 245, 247, 250, 251, 262, 275 to 277, and part of 131. The loads were not shown to fail on the old code. | 281 was inconclusive |
| Remainders of 6, 207, 263, 280 | | 207's script, once | 6, 263, 280 |

By review, the backfill check is stricter, and `MissedMoveTest` would now pass a temporary wrong refusal of `FORCERECOVERY`. The new half-close case of `QueuedWriteTest` needs only one of ten attempts.
At 0a956824, all 157 planted bugs of the simulation were caught.

Their leads became bugs 390 to 393 and 345, and remainders of 6 and 205. These are untried:

- The failover of 263 may come after a read's deadline.
- Seen once: `UNKNOWN` for contended writes in a steady cut with read replicas, and `DEADLINE` for `CHANGES` beside two slow disks.

## Testers of a3e4ef63, and of the fixes that followed

The load average was 50 to 150, so none judged latency or 99% availability.

| Area | Found | Tried without a find | Not run |
| --- | --- | --- | --- |
| Recorded histories | 403, 405; a new trigger of 35 | 14 runs with 3.1 million reads and 740,000 writes: one to four regions, peer TLS, reshards, power loss | Five regions; suspends |
| Clients | 401, 402; a remainder of 6 | Five stock clients, YCSB, TLS and roles; 300,000 pipelined replies; 74 disk stalls (263) | Own certificates |
| Operator's tools | 400, 404 | About 50 reshards under faults, nine forced recoveries, certificate changes, 207 | Swaps of `outdated/` and `*.damaged` |
| 6, 280, 390 to 393, 400, 402 | Faults in the fixes of 6, 390 and 392 | Resumes of four tools; 40,171 keys across forwarder restarts | 391 and 393 were only read; 280's counts |
| 279, 340 to 345, 350, 351, 370 to 372, 380, 381 | Faults in the fixes of 342 and 381 | Directories of 9bc03b84 in six phases of a move; 97,161 plain reads | The triggers of 340, 341, 343 to 345, 370 and 371 |
| 215, 220, 224, 300, 360 | More of 301 | Three recorded runs with 196,000 writes; paired runs with a3e4ef63 | Suspends and slews |

By review, `BulkWriterTest.reportsRowsAfterTheClientIsClosed` no longer checks the order of reports. `QueuedWriteTest`'s half-close case needs 10 clean pipelines of 200, and fails on a refusal without a measured pause.
The promise check no longer compares a plain nil with purge bounds (86). Bug 31's fix replaced two lower limits that depended on the seed; the reviewer raised one to its former two thirds of the seeds.

One of their leads became bug 410. A node with only its outgoing links cut does report that it is not ready. It is untried whether a killed forwarder's FIN can wait behind unread data (402).

## Testers of b651feeb, and of the fixes that followed

The load average was 70 to 105, and in three samples the host took 26 to 42% of the CPU time. None judged latency or 99% availability.

| Area | Found | Tried without a find | Not run |
| --- | --- | --- | --- |
| Recorded histories | 430; a remainder of 381 | Ten runs with 3.4 million reads and 532,000 writes: five regions, power loss, clock faults, slow and full disks. 31's fix gave 0 stale reads of 5,187, and 9bc03b84 6 of 4,563. | Other write quorums; many estimates |
| Clients | Two faults in 390's fix; a remainder of 403 | Six loads with 980,000 reads; own certificates; 45 half-closed pipelines | 391, 393; Jedis, Lettuce |
| Operator's tools | 432, 450 to 453; more of 39 | Upgrades from both releases with their directories, backups, tokens and clients, and 9bc03b84's cursors; the runbook | Disk and clock faults; systemd |
| 194, 261, 410, 411, 430 | 431; 430's fix widens 342 | Four kinds of loss, each with three read replicas; directories of 9bc03b84 | 410's trigger; partitions; clocks set back |
| 17, 39, 381, 390, 403, 431, 450 to 452 | Remainders of 39 and 381 | Two recorded runs with 290,000 reads; twelve commands of 9bc03b84's docs. For 390, 403, 431 and 451, only the finders' scripts. | 381's last change, after which only its script ran |

In the recorded runs, six abandoned writes replaced later ones (6). In the last two, 17 requests failed after recovery; those examined were client timeouts.
By review, the server's replaced `CommandsTest` case and `ImporterTest.rerunKeepsPurgedDeletesOfConfirmedRows` are as strict about data. The client's two thread checks (82) had no review.

Untried leads:

- A read replica that loses its log but keeps its rows may count as empty, and skip its rebuild.
- A stale `conflictStartNanos` may let an isolated voter rebuild a read replica.
- 450's recorded stop lasts until the next checkpoint, so an erasure in between passes with the option.
- If `BulkWriter`'s listener throws inside `writeRow`, that row is neither written nor reported.
- `measureSilenceMillis` allows no round trip, so a FIN behind a full congestion window may get writes refused.

## Further runs on the merged code

| Commit | Run | Result |
| --- | --- | --- |
| c104de9d | The 79 scripts of bugs 1 to 71 | 73 pass. 10 and 35 show their open parts. 7 uses the formerly documented setting, 5 and 14 meet an explicit error, and 46's disks no longer fill. |
| 93d1e59b | Copies of 5, 7 and 14, adapted and then checked by a tester | Pass |
| 93d1e59b | Two recorded loads of 70 s under faults: with reshards, and with read replicas | No violation in 974,000 reads. Ten writes without `BEFORE` whose connection was lost replaced later ones (6). |
| 93d1e59b | `./currant demo` | Every promise kept |
| b61930cb | 12,000 seeds | Four miss the availability limit (131) |
| b025a943 | The 79 scripts | 74 pass: 35 too |
| e6ff3534, 1ca50436 | 60,000 seeds | Ten fail (185) |
| Several, up to e6ff3534 | The simulation's 156 planted bugs, and the promise check's four | All caught; nine needed new or changed tests. Most of the 156 ran through a faster driver with the same substitutions. |
| 5bdef744 | `./currant demo` | Every promise kept |
| b651feeb | Eight scenarios of the promise check | [One passed](promise-check.md#the-check-at-b651feeb) |
| 733696b8 | The simulation's 157 planted bugs | 154 caught. The others needed [new tests](missed-faults.md). |
| 8a36324f | The 79 scripts | The same 74 pass |
| c150fbf0, 55574d16 | 5,000 seeds each | One gives stale reads (433) |

Not run: 100,000 seeds, the whole promise check, most scripts' variants, and all tests on 2 cores.

## Changed tests

Testers compared the changed tests with their earlier forms by reading. These were not found at least as strict:

| Test | Change |
| --- | --- |
| `TrafficScenarioTest`, adaptive hold | Its write limit applies at p = 0.99, not 0.999. Bug 34's fix forces that. |
| `TrafficScenarioTest`, sudden followers | The median of three seeds must show stale reads, where a fixed one had to. All three must keep the bound. |
| The simulation's `ReadReplicaTest`, heavy loss | It pools eight seeds, since seed 1 went from 89.56 to 90.30 ms with bug 80's fix, against 90. Other seeds missed before. The limit per seed is an expected failure. |
| `OverloadTest`, write overload | Its other client's write now has `LOCAL`. |
| `DiskCopyCheck` | It excuses an erased destination copy until the release (201). Two reviewers found the old check wrong. |

The last reviewer found 84, 85 and 88 restored, 87 up to open bug 10, and 86 but for a gap that was closed afterwards. 82 and 83 are not.
81's strict check stays out, since it fails a correct history. Both planted-bug runners accepted too many kinds of failure; they were tightened, but not run again.

## `FALLBACK`, named users, rotation and reading regions, at e54f8bf6

One tester used the archive on two cores, and found no broken promise.

| Area | Tried without a find |
| --- | --- |
| Cuts | Two recorded runs with three voters, a read replica and a reading region: 467,000 reads and 8,400 writes, by RESP and by Java clients with and without a near cache. Tokens moved between copies, regions and clients. The faults were cuts, one-way cuts, pauses, restarts during a cut, a second cut during the slow catch-up of such a voter, and the removal of a reading region that was cut off. The checker covered values, sessions, proven answers and the order of reads at confidence 1. It reported versions that had been changed in a copy of one history. |
| Named users | 23 commands at a voter and in a reading region. 60 writes of cached keys, with escaped, exact and long patterns. Patterns that narrow and widen. Export and backup. An import that was refused twice, and resumed with all 40,000 rows once permitted. |
| Rotation | Passwords, the authority and the cluster secret: a reshard after `add`, a kill after `switch`, and `--force` with a node down. An overwritten password. |

**A missing key's confidence was too high.** Those runs created 200 keys at random while reading them, and the first cut came 8 s after the first write. No promise covers these answers, which have the path `fallback` and a confidence from 0.9 to below 1:

| Answer | Count | Mean confidence | Share that was current |
| --- | --- | --- | --- |
| A key that had been written | 7,363; 4,891 | 0.988; 0.985 | 0.999; 0.999 |
| A key that had never been written | 1,585; 1,978 | 0.981; 0.958 | **0.821; 0.615** |

The cause was not confirmed. Not tried: cuts during a slot move or a purge, a restart during a cut on an old disk, and one's own certificates.
One lead comes from reading: `RemoteAnswers` keeps a row even if its session's imported token hides the reply's clock, in which case the near cache does not. Another session that gets the row could then export a token that does not cover it. That became [bug 1250](bug-1250-shared-remote-row-is-not-covered.md).

## Reads, sessions and operations, at 5deffec6

One tester had four cores, mostly beside other work, and so judged neither latency nor availability. It found [1360](bug-1360-cache-hit-exports-incomplete-token.md) by reading, and [1361](bug-1361-update-errors-are-not-counted.md) and [1362](bug-1362-chart-passes-off-as-false.md) by use.

| Area | Tried without a find |
| --- | --- |
| Recorded loads | 13 runs of 70 to 150 s at 1% loss, with 167 faults: 8.0 million versioned reads, of which 1.7 million were near-cache hits and 274,000 fallbacks; 739,000 plain reads; 68,000 writes of Java clients. Sessions moved between Java clients, RESP connections and regions. Ten runs also had mixed pipelines, and values of up to 30 kB. |
| Their faults | Cuts, one-way cuts, burst loss, pauses that end in a cut, and restarts in a cut on the same, an empty and an old disk. Beside them: 24 reshards, a retention of 10 s, read replicas and a reading region that came and went, changing key patterns, and one rotation. One run each had `ack_hold=off` and `adaptive`. |
| Their checker | Sessions, the order on a connection, values, staleness of proven answers, the order of plain reads, expiry, stated confidences and refused writes. It reported versions that were lowered on purpose. |
| Named users | The commands of `COMMAND` with 16 argument lists, tagged and untagged, and scans over two shards before and after a move |
| The chart | See [Containers](../docs/containers.md#what-was-tested). |
| Metrics | Every dashboard query ran. At 200 reads/s and 20 writes/s, they gave 211 and 20.1. The client's counters of hits and misses were exact. Its read timer counted 198 requests for 64 misses, since it includes background reads. |

The loads did not find 1360, since any reply to a session without a token repairs its client's token.
Not tried: clock faults, `replace-node`, other numbers of regions, and `CHANGES` with key patterns. In three runs with one node paused, `cluster reshard --dir` took over a minute for a move of 17 s; the cause was not examined.

## Untried leads

All come from reading, unless a run is named. [Storage](storage-leads.md) and [import](bug-import-leads.md) have the results of those that were tried, and others became bugs 280, 342 to 344, 350, 380, 392 and 394.

- **Reads.** Any failed TLS handshake may close the handback fence.
- **Moves.** `repairIfMoved` and `CopyFetcher.deliverRows` do not defer their rows (263). A stopping node may redirect to an isolated copy.
- **Tools.** `status --check` passed with alternating stalls of 1.5 s.
- **Seen once.** Bulk writes of 800 kB over 20 Mbit/s made every node answer `LOADING` for 45 to 93% of the time. With 200 ms per flush, an import failed 12% of other writes, and 8% at 9bc03b84. Catch-ups timed out at both donors for 10 s. A cursor expired at a retention of 40 s, at an unknown age. Overwrites failed on disks of 360 MiB that held 200 MB, with one voter stopped. Read p99 rose from 16 to 49 ms while an import resent rows.

One lead was not reproduced: under `ack_hold=off`, far reads of hot keys took at most 84 ms. Only a pipeline that alternated `GET` and `SET` of the same keys queued for 8 s, as documented.

# An independent check of the promises

## Problem
The benchmark's checker and the simulation share code and assumptions with the product. `promise-check/` was written from the
documents alone, in Python on raw sockets; product code was read only afterwards, to diagnose. [The manual](../docs/contributing/promise-check.md)
has its traffic, phases and rules.

## The promises

| source | promise | checked by |
| --- | --- | --- |
| Promise 1 | A saved write survives W-1 failed copies; a later write gets a higher version | durability, write order |
| Promise 2 | A read returns a written value, with its version and confidence | values, reply shapes |
| Promise 3 | At most 1-p stale in any 100,000 reads, a wrong "missing" included | staleness windows |
| Promise 4 | No session goes backwards, at any p, by token or on a connection | sessions |
| Promise 5 | A read reaches p, escalates or fails, within its deadline | confidence, deadlines |
| Guarantees | `watermark` and `quorum` are never stale; `UNAVAILABLE` and `BUSY` writes never appear | confidence, values |
| Commands | Pipelines keep their order per key; a cursor works on any node; any node takes any key, also while loading | sessions, scans, availability |
| Storage | Old, empty and damaged disks catch up unaided; replicas converge; nothing is resurrected | recovery, durability |
| Deployment | A node serves for 1.5 s after SIGTERM, and a rolling restart loses nothing | `operations`: availability, durability |
| Import | An interrupted import resumes, survives its node's death, and saves every row | `operations`: durability |
| Export, backup | Each key once, and no older than the start, even from a frozen node; a backup restores into another shard count | `operations`: exports |
| Replacement | No client or node restarts; the new node holds every write; the old one answers nothing stale, and exits | `replacement`: all checks |
| `CMSET`, `BULK` | Each row has its own version or error, and promises 1 to 4 hold for it; a queued write gets `BUSY` in time; other traffic goes on beside a load | all checks in every phase; `bulk` for sorted files |
| `TAG` | A slow request delays no other | deadlines |
| Idle shards | Slow heartbeats cost time, never an answer | `end_idle_periods`: confidence, sessions, availability |
| Security | The promises hold over TLS; a request above its role is denied and has no effect, also on a node that would forward it | `secure`: all checks, permissions |
| Pauses | A write that is refused after a pause never appears; a recent `CLOCK` ends the refusal; writes that a resuming node forwards keep their order and session | `freeze_nodes`, `pause_nodes_briefly`: values, write order, sessions, availability |
| Forwarding | A suspected or `DEGRADED` target costs a read only time | `always`, `off`, `secure`: availability. The order of targets is not observed. |
| Upgrades | Data directories and logs of 72d2396 open whole. Mixed nodes ignore each other, log why, and lose nothing. Up to 72d2396, releases shared a shard instead. | `upgrade`, `upgrade-mixed`: all checks |
| Near cache | A hit is never stale, at any p, also for a missing key; confidence 1 never hits; a catch-up, a restart or a full ring ends renewals | `near-cache*`, `read-replicas*`: confidence, values |
| Near cache | No write waits for a paused or dead client | `stop_lease_holders`: leased keys |
| Java sessions | No call is older than one that had returned, across hits, copies and failovers; an exported token covers hits; a session's writes of a key keep their call order, also if the caller stops waiting | sessions, default sessions, abandoned writes |
| Read replicas | The five promises hold at them; losing all loses nothing and blocks no write; they are added and removed online; only a stopping node sends `MOVED`, and only to untagged commands | `read-replicas*`: all checks |
| Java routing | Reads go on while the region's voter or read replica is down | availability of Java reads |
| Write bounds | A write with `UNKNOWN` never replaces a later one of its connection or Java client | abandoned writes |
| Backfill | It loses to every live write and delete, and to a later backfill | backfills, write order, durability |
| Changes | A caught-up pass covers every earlier write; rows do not go backwards in a session; a cursor works on any node, across restarts and wipes | changes feed, sessions, replies |
| Changes | A scan and then the changes reach the cluster's state; a slow reader gets every delete, or an expired cursor | exports, retention and cursors |
| Purging | No row returns, however long a node or disk was away; a purged key's version never falls; a bound hides no value; a late backfill is refused | `purge*`, `moves-purge`: purged keys, retention, all others |
| Moving slots | The five promises, leases, tokens, scans and cursors hold across a move; the command resumes after any crash; two cannot corrupt the map; without a fault no request fails | `reshard`, `moves*`: all checks |
| Not checked, new since 72d2396 | That plain reads on *different* connections of a region do not go backwards; stock cluster clients; a suspended client machine; cursor expiry by log size; the space that a purge frees; moves of more than 100,000 rows, at N = 5, or with added hosts; the Java client with TLS, N = 5 or several I/O threads; fixes of `import`'s parsing, of host faults and of write overload | |
| Not checked | Latency, throughput, estimator cost, clock faults, `fdatasync` and failed flushes, `HEALTH`, the admin role, metrics, a rollback, the files that `import` and `restore` refuse | |
| Not checked, new since b2ee76f | Duplicated failover reads, which only the Java client sends; `busy_hold_margin_ms`, which starts at 150,000 reads/s on a node, 20 times this load; reads beside slow disks; the bulk window above 16 shards; the heartbeat of a crowded local cluster; `-` as a file name; the import's time limit | |

## Design
- A value is its write's id plus bytes derived from key and id, so any read names its write and shows corruption.
- `GET` and `SET` carry no version. Skipping them would leave the stock commands unchecked, so there is a second order: an answer is
  stale if its write was acknowledged before another acknowledged write was sent. A nil is credited to the newest delete that fits.
- An overwrite hides a lost write, so 90 keys a second are written only once.
- Every check has a bad history in `test_checks.py`. Four also have a live control that must fail in each run. In the first run with
  `ack_hold=off`: `CONFIDENCE 0` reads had 2,869 stale in a window (limit 100 at p = 0.999), sessions without tokens went backwards
  201 times, paused nodes missed 3,226 deadlines, and 10 phase totals fell below 99% once outages were counted.

## Runs
32 AMD EPYC vCPUs shared with other work: load average 58 to 137, at times with 14 cores under real-time priority. `promise-check/run
--scenario NAME`, seed 1; from run 4 with `TMPDIR=/dev/shm`, because the shared disk stalled all clusters at once. Each run had
0.2 to 1.1 million reads. Commits are those that the runs started from.

| run | commit | scenarios | wrong answers | availability and deadlines |
| --- | --- | --- | --- | --- |
| 1 | 44e77af | `always`, `off` | 0 | `always` passed; `off` had 98.6% in one phase (finding 1) |
| 2 | 096b0c6 | `five`, `adaptive` | 0 | Both failed. `five` collapsed, so its durability has no verdict. |
| 3 | 8edb281 | `five`, `adaptive`, `small-buffers` | 0 | All failed, at disk stalls. `five` collapsed again (finding 2). |
| 4 | 9a43c69 + fix 2 | all but `always` (port in use) | 0 | All failed, at a load of 130; the worst phase had under 1%. `five` recovered. |
| 5 | 0071476 | `always`, `five`, `small-buffers` | 0 | All failed: 5 phases with client stalls, and 1 without (finding 3). |
| 6 | e1e3355 + fix 3 | `always` | 0 | 99% in all phases; one reply came 2.04 s late, from a node that had just started |
| 7 | the same, seed 2 | `five` | no verdict | The checker divided by zero on a phase without traffic; that is now a coverage failure. |
| 8 | f4b95d1 | `five` | 0 | 7 phases without client stalls: 0 of 117,529 reads and 3 of 39,644 writes failed. The 5 with stalls failed. |

No read at p >= 0.99 was stale in any run; the most at p = 0.9 was 3 in a window. None of these runs passed in full. Since run 5 the
clients record their own stalls.

## Findings
1. **One large value got small writes refused.** While a stream was behind, all writes shared a 3 MB/s bucket that a 1 MiB value
   overdrew for 250 ms: 38 `BUSY` replies in a row at 700 writes/s. `WriteThrottle` now has a bucket per size class.
2. **Five regions never recovered from one stall.** After a disk stall of about a second, 88% of writes failed for minutes, a
   replay carried 890,000 rows of 160,000 writes, and two nodes ran out of heap. A visible entry was forgotten 1 s after its arrival, so a
   late vote added it again. At W = 2 that relay is marked saved and ends. At W = 3 it has only two votes, and each peer that had
   also forgotten the entry relayed it again, which lengthened the backlog that made votes late. The first guess, in run 2, was CPU
   starvation; the row count refuted it. Asking the row store was rejected, since a hot key's entry is already overwritten there.
   `EntryTable` now keeps an entry with outstanding votes for 60 s (at most 250,000), only at W >= 3. All three later runs of `five` with a
   report converged, through worse stalls. The phase `stall_majority` provokes the case.
3. **The refusal after a pause took 100 or 150 ms,** depending on whether a read or the tick noticed the stall. It now takes 100.

## Changes to the check after a failure
- Short pauses failed 1.4% of their phase's writes with the documented refusal after a pause. Only `UNAVAILABLE` writes to that
  node within 100 ms of a pause of 300 ms or more are now counted apart (38 to 164 a run). This is a relaxation.
- The markers were first kept beside the data, where a busy disk can stall a memory-mapped file. They are now in `/dev/shm`, the default.

## Differences between behavior and documents
About 150 commands and 19 command lines with bad input were tried. Every refusal named its cause.

| observation | state |
| --- | --- |
| An `MSET` of 15 values of 1 MiB is within the limits, but fails with `UNKNOWN` on an idle cluster | documented |
| A `CMGET` past the reply limit gets `ERR` per item when forwarded; `MGET` gets one `ERR` | documented |
| After a pause `PING` says `LOADING`, but the node does not forward, and refuses writes for 100 ms | documented |
| `follow_cold_keys` found 0 of 600 stale under every policy, so it does not reproduce the estimator's limit. Probably the steady followers keep the estimator cautious. | [a new phase](missed-faults.md#the-promise-check) suspends them |

## All five scenarios at fb6eef5
`TMPDIR=/dev/shm promise-check/run`, seed 1, with the test suite running beside it at low priority: 6.0 million reads. Every check of
the five promises, of deadlines, scans, reply shapes and convergence passed in all five scenarios. **The run still failed**, on
availability, in all but `off`:

| scenario | phases below 99% |
| --- | --- |
| `always` | The first, without a fault: 97.96% of writes |
| `small-buffers` | The first: 64.8% of writes. `erase_all_copies_but_one`: 90.1% of writes |
| `adaptive` | The first: 16.1% of writes, 79.1% of reads. `freeze_nodes`: 97.65% of writes |
| `five` | The first: 2.0% of writes, 23.6% of reads. `cut_one_link`: 87.7% of reads. Eight violations in all |

The first phase begins when all five clusters have just started and their JVMs compile at once, so CPU starvation is the likely
cause there. That is not shown, and does not explain `five` with a cut link.

## Each scenario alone
Each ran alone on a virtual machine with 8 vCPUs, seed 1. Their speed varied by about a factor of two, between machines and over time.
No run had a wrong answer. At 37d76ae, `always`, `adaptive` and `small-buffers` passed; `cut_one_link` and `erase_all_copies_but_one`
had failed for lack of CPU. In `five`, the cut follows the first phase, and inherits its backlog.

4. **A killed node could not get its port back.** `off` and `five` waited 60 s for a node that logged `Address already in use`. The
   ephemeral ports of those machines are 16384 to 32767, and an outgoing connection had taken it. The check now uses ports from 9400.
5. **A starting node stalled in TLS.** It forwards every request, and 70% of its I/O thread's samples were in `SSLEngine`, which was
   neither loaded nor compiled. Cold AES-GCM took 17 ms per MiB, against 0.3 ms. Replies came up to 3.4 s after the request, and the node
   took its own stalls for pauses and refused writes. `TlsWarmUp` now passes 8,000 records in memory before the node listens.
6. **Five or six JVMs that start at once saturate 8 vCPUs for half a minute.** The compilers take 3 to 4 cores, and each replica thread
   gets a third of one. For 2 to 7 s after the first `PONG`, up to 88% of writes miss their deadline. This is the first phase of `five`,
   and `kill_all_nodes` of `five` and `off`. **It is not fixed.** Three nodes on machines of their own did not show it after a
   [total power loss](separate-machines.md#results), with small values only.

| attempt | result |
| --- | --- |
| **`TlsWarmUp`; four alternating runs each of `off`'s restart phases** | Failed reads in `restore_old_disks` and `damage_disks`: 0, 0, 0, 0 against 729, 0, 332, 94. Late replies: none against 79, 0, 187, 1. It takes 1.1 to 2.6 s of a start there. `kill_all_nodes` still failed. |
| The compilers at nice 15 | `five`: no failure in `kill_all_nodes` in two runs, but both failed in other phases. Rejected: a process cannot undo it, and a saturated node would hardly compile. |
| The optimizing compiler at nice 0, 5 or 10, and the warm-up's threads at 10 | All seven runs failed. Not kept. |
| `warm_up=false` | One run of `five` failed one phase, at 98.8%; another failed seven checks. |
| C1 alone | Worse: 14 failures, in most phases. The code has to be compiled, so the compilers' share is not waste. |
| No values above 20 KB (diagnosis only) | `five`'s first phase had no failure in two runs. Each region's first write is large, and five replicas relay it to each other. `kill_all_nodes` still failed. |
| A longer warm-up on a slow machine (d299ea1), with `TlsWarmUp` | `five` twice and `off` once still failed, mostly in `kill_all_nodes`. |

## All seven scenarios at 1b6db49
`promise-check/run --scenario NAME`, seed 1, each alone on a virtual machine with 8 vCPUs: 6.4 million reads. `five` and `off` also ran at
about the same commit on 16 cores of the 32-vCPU machine, with other work on the rest. **Every check but availability passed in all
nine runs,** deadlines included.

| scenario | 8 vCPUs | 16 cores |
| --- | --- | --- |
| `adaptive`, `small-buffers`, `operations`, `replacement` | Passed | |
| `always` | **Failed:** 97.8% of writes in `kill_all_nodes` | |
| `off` | **Failed:** 98.8% of writes in `erase_all_copies_but_one` | Passed |
| `five` | **Failed:** seven violations in four phases with starts; the worst, 52.9% of reads and 11.9% of writes in `kill_all_nodes` | **Failed:** 97.2% of reads and 89.9% of writes in `kill_all_nodes` |

So the guess that 16 cores would remove finding 6 was wrong for `five`. There, most failed writes went to the last node to
start, in the 3 s before its first `PONG`. A node that is still warming up coordinates writes as soon as its replica serves; it could forward
them while its peers are ready. That was not tried.

`replacement` only pauses the old node. It did not find the bug that cdb3a71 fixed, which needs an old node that runs but is cut off.
It passed again at 029d366, after one more fix of replacement.

At d6a6a1c a node opens its client port only after its warm-up, and `five` passed there on 12 cores with seed 1.

## Batches, idle shards, TLS and upgrades
Since 490cc4c, bulk writes have [a replication path of their own](bulk-writes.md), which the check reached only through one import of 6,000 rows.
A model that wrote none of the product read that path and the other changes, and then extended the check.

| question in the review | answer |
| --- | --- |
| Can a checkpoint truncate the log before buffered rows are durable? | No: it waits for every buffer, and an ingestion is durable when it returns. |
| Can an ingested file shadow a newer version? | No: its rows are merge operands, and the highest version wins in any order. |
| Do scans, digests, snapshots and cache misses see buffered rows? | Yes: the first three write the buffers first, and a miss searches them before the database. |
| Can a vote for a batch count for a row, or the reverse? | No: the batch's version is no row's. Quorum reads, the log and catch-up pass rows on singly. |
| What if staged rows are gone when their reference arrives? | The stream's watermarks stop counting, and it restarts. A load with pauses reached this, and the digests were equal. |
| Can a batch need the vote of a node that cannot decode it? | Yes, and it then stayed pending. The path's author fixed that at the same time (0b04273). |
| Is memory bounded? | No (finding 7). After the fix, 240 commands of 0.2 to 2 MB in flight, with five pauses, fit in 512 MiB of heap. |

Failed flushes were reviewed by reading only. No finding lost a row or gave a wrong answer.

7. **A load ran a node out of memory.** A write that waits for a round trip gets a timer, which kept its rows until the deadline, long after the
   reply and outside every limit. Commands of 800 KB with `CLOCK` and `DEADLINE 60000`, each on a new connection, ended a node with 512 MiB of
   heap after 484 commands. A stamped write now releases its rows; the same client then saved 5,098 commands in 25 s (a48cbc1).
8. **A bulk write missed its deadline by 4 s.** Only the head of its queue was tested, and a load's writes have 20 s. `bulk` had 17 late
   replies in its first run. Each queued bulk write now has a timer (a48cbc1).
9. **After a freeze, one connection had its writes refused for 1.4 s.** A node refuses them until it has read all input from before the pause.
   Beside a load its catch-up is long, so the reads in that input go by quorum, and the limit of 1 MiB of waiting reads admitted them slowly: 97.3% of
   that phase's writes succeeded. Widening the check's exemption from 100 ms was rejected. The limit is now 16 MiB for up to 1 s after a stall. In
   one run of four freezes each, 18 writes failed instead of 246 (26a159f). The time limit is there to keep
   [the protection against overload](overload.md#the-last-loop); `overload.yaml` was not run for this change.
10. **One page stopped its whole connection for 5 s.** The same limit counted the values that a page had already read. A `CMGET` with one value of 1 MiB
    and one key of a shard without a quorum reached it alone. `off` had 654 late replies. The first guess was CPU starvation, but they all came at two
    instants, 5 s after a request. A read now counts at most 64 KiB. A `CGET` behind such a page takes 11 ms instead of 4,707 (83a908d).

Two bugs were planted to test the new traffic, each for three short phases without a fault:

| planted bug | scenario | violations |
| --- | --- | --- |
| A cache miss skips buffers of 4 MiB or more | `bulk` | 326 of durability, 15 of windows, 24 of sessions, 6,018 of confidence |
| A batch's votes ignore the hold | `adaptive` | 9 of windows, 1,777 of confidence |

### Runs on 8 shared cores
These ran beside builds and other clusters on the same 8 cores. None had a wrong answer.

| commit | scenario, seed | result |
| --- | --- | --- |
| beb9a75 | `bulk`, 2 | **Failed:** findings 8 and 9 |
| a48cbc1 + fix 9 | `upgrade`, 2 | **Failed:** 98.2% of writes in `erase_all_copies_but_one`. All failures were at the node of 490cc4c, before its first `PONG` (finding 6). |
| d2b3d81 | `secure`, 2 | **Failed:** 268 replies up to 5 s late, which fits finding 10; 34% of writes in `kill_all_nodes`, where starts took 16 to 24 s |
| 74d0ce5 | `bulk`, 3; `small-buffers`, 3 | Passed |
| 74d0ce5 | `off`, 3 | **Failed:** finding 10; 92% of writes in `kill_all_nodes` |
| 83a908d | `five`, 3 | **Failed:** 22 of availability, down to 0.8% of writes, and 24 late replies. The clients themselves were stalled 376 times. |
| 83a908d | `operations`, 3 | **Failed:** 94.6% of writes in `freeze_nodes`, whose victim had started 2 s before; one reply 2.1 s late |

The last two, and the two of `kill_all_nodes`, are attributed to lack of CPU only because those phases passed with the same seeds on 12 cores. No change was made for them.

## All ten scenarios at e6a2812 and bdb12e5
`TMPDIR=/dev/shm promise-check/run --scenario NAME --seed S --previous-launcher OLD/currant`, with OLD at 490cc4c. Two ran at a time, each on 12 of 32 vCPUs of
AMD EPYC. Other work ran on the other 8, and during the runs at e6a2812 also on up to half of each scenario's cores. The only change of the system
between the two commits is 86383eb: recovery at W >= 3, and one line of the Java client.

| scenario | seed | reads | e6a2812 | bdb12e5 |
| --- | --- | --- | --- | --- |
| `always` | 3 | 1,006,000 | **Failed** availability | Passed |
| `five` | 3 | 1,148,000 | Passed | **Failed** availability (finding 11) |
| `off` | 3 | 1,074,000 | Passed | Passed |
| `adaptive` | 3 | 930,000 | Passed | Passed |
| `small-buffers` | 3 | 945,000 | Passed | Passed |
| `bulk` | 2 | 986,000 | Passed, with 279 sorted files | **Failed** availability (finding 12) |
| `secure` | 2 | 995,000 | Passed | Passed |
| `upgrade` | 2 | 850,000 | Passed | Not run |
| `operations` | 3 | 629,000 | Passed | Passed |
| `replacement` | 3 | 348,000 | Passed | Passed |

The reads are those at e6a2812. `always` failed there in two phases, and passed every other check:

- **`kill_all_nodes`: 93.1% of reads and 55.4% of writes.** Another cluster's benchmark ran on 6 of its 12 cores. The six nodes took 14 to 26 s to listen,
  and their warm-ups ended at the time limit after 700 to 5,800 of 20,000 requests. So finding 6 remains on a starved machine: such a node still serves cold code.
- **`end_idle_periods`: 98.98% of writes.** All 15 failures were writes that b1 had forwarded to b0 in the 0.3 s before the next phase froze b0. Their
  `UNKNOWN` is the documented outcome. The check counts them, and this phase has only 2 s of full traffic to set against them.

Neither the system nor the check was changed for these two. The second run of `always` differs in that its cores were free.

11. **`five` failed at bdb12e5, with 98.9% of writes in `erase_all_copies_but_one`.** The next section has the cause. 68 writes got `UNKNOWN`, nearly all
    at the first erased node to serve, in its first second. For 1.5 s, while the three restarted nodes began to vote, the median write took 0.2 to 1 s on every serving
    node, against 0.08 s afterwards. Five writes of large values were pending meanwhile, for up to 2.9 s. A node that begins to vote restarts its streams, and each new
    stream and finished fetch repeats every pending entry ahead of new votes. That is the likely cause, but it is not shown. The same seed passed at e6a2812;
    86383eb changes only when voting begins, but one run each cannot exclude it.
12. **`bulk` failed at bdb12e5, with 98.9% of bulk writes in `freeze_nodes`.** The next section has the fix. The woken node had 253 bulk commands in its
    sockets, most of 240 KB, and needed 0.21 s to read them. It refused the 12 that were sent behind them, 0.12 to 0.20 s after the pause. That is the documented
    refusal, which lasts until the socket is empty; the check exempts only 100 ms of it, and that limit stays. With `CLOCK`, a node could tell such a write from an old one.

No run in this section had a lost write, a wrong value, a broken window or session, or a late reply.

`bulk` with seed 2 ran once more, alone on 32 idle vCPUs, to test a refactoring of the check's load processes. It passed. The system was unchanged, so its failure at bdb12e5 remained open.

## The causes of findings 11 and 12
These runs had 12 of 32 vCPUs, with other work on the rest and at times a build at low priority on the same 12. To get more samples, a
temporary script repeated single phases in one run. A *slow* write is a tagged one that had to succeed and took over 500 ms of its 1,000.
The variants ran one after the other, once each, so small differences mean nothing.

### Rejoining nodes (finding 11)
The miss came back in one of four repeats of `erase_all_copies_but_one` at b2ee76f: 98.64%. A temporary trace then printed each link's rate, backlog and echo age
every 100 ms, with the replica thread's packets, CPU time and run-queue time.

**The guess was wrong.** When voting began, the traced nodes' new streams held at most about 200 KB. The delay built up afterwards, in the node's own socket.

13. **The replica thread read 32 datagrams a turn instead of 256.** Its packet counts were multiples of 32 while its echoes aged to 440 ms. The limit of 8 was meant
    to count `recvmmsg` calls, but Netty counts datagrams. With cold code and half a core, the thread read 1,000 to 3,500 a second, and four peers send 2,000 in heartbeats alone.
14. **That delay took the links from 24 to 6 MB/s,** though they carried under 1 MB/s. The next value of 1 MiB then held up the votes behind it for 0.2 to 1 s.
    Delay now lowers only the rate of a link that carries more than that or has met its limit.

| variant | slow writes in each repeat | slowest, ms | worst repeat |
| --- | --- | --- | --- |
| b2ee76f; the last seven with the trace | 35, 5, 219, 81, 66, 17, 50, 4, 119, 0, 2 | 1,420 | 98.64% |
| Fix 13 alone (7281618) | 2, 0, 0, 24 | 708 | Above 99.85% |
| And fix 14 (3f9f764) | 3, 1, 93, 20, 1, 0 | 1,076 | 99.78% |
| And all other changes up to cd2b83e, among them short scheduler slices, with fix 17 | 0, 0, 18, 1, 3, 24, 0, 0 | 633 | Above 99.85% |

Fix 14 shows in the trace, but these samples show no gain from it. In the repeat with 93, the replica thread waited for a core for up to 85% of the time. Three
starting JVMs saturate the 12 cores: compilers take 4, and the threads that connect to peers up to 2.

Not built: sending a large value once per replica instead of up to four times, which needs a new stream record; and refusing writes by the age of the echo, which would also refuse
writes that are only slow.

### Refusals after a pause (finding 12)
A connection's commands are in order. So the first `CLOCK` that is under 250 ms older than the end of the pause shows that all later input is as recent, and ends the
refusal (ee419df). The clock is converted with a pair of times from before the pause, since old input distorts the usual baseline. Charging the pause to a
deadline of 20 s was rejected: the sender may have closed the connection and written the rows elsewhere.

15. **The 100 ms were counted in ticks, and lasted up to 0.45 s.** With ee419df alone, `bulk` and `off` each still had 14 writes refused late. The ticks
    probably wait behind the backlog's tasks. For a connection with a recent `CLOCK`, time now counts (cd2b83e).

`bulk`, seed 2, bulk writes in `freeze_nodes`: 98.88% at bdb12e5, 99.82% with ee419df, and above 99.85% with both. One more run at b2ee76f was also above 99.85%.
A few writes, at most 7 in a phase, are still refused just after the 100 ms.

16. **A woken node's writes waited behind its backlog.** `five`, seed 4, passed, but with 78 slow writes in `freeze_nodes`. Repeating that phase gave **97.53%**. The votes
    for a new write follow 8 s of large values in each stream. The node now forwards writes until its streams are current (5cdcff3).

| eight freezes | failed writes in the worst two | slow writes |
| --- | --- | --- |
| Before | 150, 7 | 361, 113, 117, 141, 101, 38, 89, 92 |
| After | No repeat was below 99.85% | 105, 74, 31, 76, 58, 90, 27, 0 |

In two repeats before and one after, about 0.25% of the reads got `DEADLINE` at the woken nodes; the cause was not isolated. The slow writes that remain in `bulk` all ended
at one instant, which fits a connection that has reached its limit of waiting reads.

### Starved starts (finding 6)
17. **Six nodes on 12 cores already reached the warm-up's limit of 6 s.** It is now 20 s (c47da22). That does not fix a starved machine. `always` with three
    `kill_all_nodes`, on 6 cores for each limit, both at once:

| limit | warm-up requests | late replies | failed writes | until all serve |
| --- | --- | --- | --- | --- |
| 6 s | 1,058 to 7,759, and once 20,000 | 2,017 | 0.3% | 28 to 30 s |
| 20 s | 20,000 | 44 | 2.7%, most at one node in 3 s | 31 to 35 s |

Both runs failed, and the clients themselves were stalled about 250 times in each. The longer limit was kept for its timely replies.

### A change to the check
A write that is forwarded in the last 0.1 s of a phase gets `UNKNOWN` if the next phase kills or freezes its coordinator. The design requires that, since a sent write is
never resent. The check charged it to the earlier phase, which may have only 135 bulk writes: one such write gave 99.25% in `always`, seed 3, and two would fail the run.
A request now counts in the phase in which it ends (b24110c). None is left out. The cost: a timeout that a phase itself causes in its last second now counts in the next one.
For that reason, [the review](test-change-review.md#a-request-counts-in-the-phase-in-which-it-ends-b24110c) narrowed the rule to the forwarded writes (3aec745).

### Whole scenarios
Every run passed. The figure is the lowest of any phase and kind of request, by the earlier rule, which counts a request where it was sent.

| commit | scenario, seed | lowest |
| --- | --- | --- |
| 3f9f764 | `always`, 3; `secure`, 4 | 99.25%, 99.65%: forwarded writes at the end of a phase |
| | `bulk`, 2; `off`, 5 | 99.74%, 99.78%: refusals after a pause |
| | `five`, 4 | Above 99.85% |
| cd2b83e with fix 17 | `small-buffers`, 7 | 99.75%: one refusal after a pause |
| | `upgrade` from b2ee76f, 6 | Above 99.85% |
| b24110c | `always`, 12; `secure`, 13 | 99.74%, 99.67%: forwarded writes at the end of a phase |
| | `five`, 3; `bulk`, 2 and 11 | 99.79%, 99.73%, 99.77%: one bulk write refused after a pause |
| | `adaptive`, 10; `operations`, 8; `replacement`, 9 | Above 99.85% |

The least margin is in latency where JVMs have just started: writes took up to 956 ms in `five`'s `erase_all_copies_but_one`, and 1,171 ms in `secure`'s first phase.

## The final check
A model that wrote none of the product updated [the list of promises](#the-promises), and ran each scenario once at 3aec745, with a random new seed.
**Nine scenarios passed, and `bulk` failed availability, so the check as a whole failed.** No run was repeated.

`TMPDIR=/dev/shm taskset -c CORES promise-check/run --scenario NAME --seed S`; `upgrade` started on b2ee76f. Two ran at a time, each on 12 of 32 vCPUs of AMD EPYC,
with other work on the other 8. The lowest availability is that of any phase and kind of request. The last column uses the rule from before b24110c, which gives the same verdicts.

| scenario | seed | reads | saved writes | lowest availability | by send time only |
| --- | --- | --- | --- | --- | --- |
| `five` | 102866 | 1,163,333 | 156,149 | 99.84%: reads in `freeze_nodes` | 99.84% |
| `bulk` | 172230 | 1,045,685 | 262,466 | **98.39%**: writes in `erase_all_copies_but_one` | **98.39%** |
| `always` | 340430 | 998,878 | 126,513 | 99.87%: writes in `freeze_nodes` | 99.54% |
| `off` | 43787 | 1,111,074 | 143,766 | 99.80%: bulk writes in `freeze_nodes` | 99.19% |
| `secure` | 389508 | 1,017,490 | 131,216 | 99.84%: bulk writes in `damage_disks` | 99.80% |
| `small-buffers` | 888470 | 822,434 | 118,203 | 99.96%: writes in `pause_nodes_briefly` | 99.96% |
| `adaptive` | 195217 | 831,453 | 116,951 | 99.95%: writes in `kill_all_nodes` | 99.95% |
| `upgrade` | 472082 | 806,083 | 103,432 | 100% | 100% |
| `operations` | 818678 | 601,489 | 79,966 | 100% | 100% |
| `replacement` | 942285 | 343,697 | 60,173 | 100% | 100% |

Every other check passed in all ten runs: no lost write, wrong value, broken window or session, or late reply. No read at p >= 0.99 was stale.
At p = 0.9, only `off` had stale reads: 256 of 89,088. Every negative control found violations.

18. **`bulk` missed 99% of writes in two phases; the cause was [found later](#bulk-writes-on-a-slow-log-finding-18).** `run_without_fault` had 98.95% (39 of 3,708 failed), and `erase_all_copies_but_one` 98.39% (87 of 5,417).
    Both are one episode: the requests were sent 4.5 to 8 s after the first phase began, and the first kill came at 15 s. Nearly all went to c0. They got `UNKNOWN` at their deadline, or
    `UNAVAILABLE` because a disk was too slow or stalled. All three nodes reported that, although their data was on tmpfs, and none logged anything then.
    The clients were stalled 12 times in the first 11 s, for 156 to 515 ms, and those of `five`, on other cores, 6 times in its simultaneous first phase.
    That suggests a stall of the machine, or cold JVMs that compete with the load for 12 cores. It is not shown: no client stall began between 1.8 and 6.6 s, when the first
    writes failed. A cause in the product, such as too fast a bulk rate on cold nodes, is not excluded.

Two more observations broke no rule:

- In `five`, 30 of 18,533 reads failed in `freeze_nodes`. That resembles the reads under finding 16, whose cause was not isolated.
- In `bulk`, b0's drift repair pulled one row from c0, about 2 s after a0 woke. Seven writes were in flight at a0 when it froze, and one that is saved 8 s after its stamp is
  older than the repair's settling time of 5 s. That fits, but the log does not name the key.

### Review of the gate
The changes to `core/gate` and `core/hold` since b2ee76f were read for a way to a wrong answer. None was found.

| change | why it is safe |
| --- | --- |
| A session's read passes at the stream clock if its slot has no pending entry | Every entry saved by that clock is visible or pending. The slot's counts include this node's own entries, fall only after the row is installed, and are read between the snapshot and the row. |
| A deferred read that an echo covers ignores its token if its slot has no pending entry | All that the session has seen was saved before the read arrived, so the echo covers it. The replica thread already applied this rule. |
| The tolerated gap is solved instead of searched for | It only decides when the read is scored again. |
| Calibration skips rows that the exposure cap refuses at every gap | They were never candidates. |
| The hold grows with the read rate | It changes only the requested hold. A voter limits that to `max_hold_ms`, and never lowers an announced `safe_until`. |

## The repeat at 4a4dacb

A simulation failure led to one more change of the system, so all ten scenarios ran again with the same seeds and checker. All passed. That change cannot explain the earlier
failure of `bulk`, which is therefore unexplained rather than fixed. One diagnostic run of its seed before the change also passed, with no stall of the clients.

| scenario | seed | reads | saved writes | lowest availability |
| --- | --- | --- | --- | --- |
| `five` | 102866 | 1,095,214 | 146,212 | 99.44% |
| `bulk` | 172230 | 933,453 | 251,652 | 99.89% |
| `always` | 340430 | 1,052,293 | 135,934 | 99.89% |
| `off` | 43787 | 1,098,885 | 143,032 | 99.78% |
| `secure` | 389508 | 1,013,223 | 129,470 | 99.71% |
| `small-buffers` | 888470 | 833,522 | 118,597 | 99.42% |
| `adaptive` | 195217 | 826,428 | 118,290 | 99.98% |
| `upgrade` | 472082 | 786,963 | 102,810 | 100.00% |
| `operations` | 818678 | 598,710 | 85,081 | 100.00% |
| `replacement` | 942285 | 347,371 | 61,975 | 100.00% |

## Bulk writes on a slow log (finding 18)
The failed run left three clues: all nodes called their disk too slow or stalled, the data was on tmpfs, and the clients were not stalled when it began. The first phase alone was repeated at 72d2396, for 6 or 12 s.

| guess | test | result |
| --- | --- | --- |
| Cold JVMs lack CPU | 18 runs on 5 to 20 cores, at load averages of 25 to 47 | One failed, with 96.5% of writes, but all by `UNKNOWN` in the first 3 s. **No run had a refusal for the disk,** even with 44 client stalls. |
| The 512 MiB heap stalls allocations | GC logs of 10 of those runs | No allocation stall |
| The log is slower than the load | A preloaded `pwrite` that limits the log thread to 25 MB/s | Refusals for a slow disk and `UNKNOWN`, in the first run |

The bulk rate followed the peers' echoes and the row store, but not the log. Below the load's 58 MB/s, each flush therefore collected all that was in flight, up to 16 MiB, and an ordinary write waits for up to four flushes.
So a slow log cost ordinary writes their deadlines, when it should only have slowed the load.

Why tmpfs was that slow in the failed run is inferred, not shown. Until the log reaches its retention, every write touches new pages, which this virtual machine gets from its host on demand, and another cluster was starting.
The three log threads took 0.18 to 0.72 cores of system time for the same load, but a probe of 6 GiB never fell below 1.5 GB/s overall.

`GroupCommit` now pauses bulk writes while its queue exceeds what the last flush would write in 25 ms more than the shortest recent one, and tells the peers. With the log limited to 20 MB/s:

| version | failed writes of about 7,000, per run | write p50, ms | bulk commands saved |
| --- | --- | --- | --- |
| Before; 12 idle cores, alternating with the next row | 127, 64, 301 | 684, 690, 696 | 1,188, 1,187, 1,202 |
| **25 ms** | **0, 0, 0** | 257, 260, 244 | 1,202, 1,157, 1,174 |
| 100 ms, on busy cores. Three coordinators each fill the limit. | 38, 14, 22 | | 1,100, 1,049, 1,144 |

Those runs still let 3 MB/s through during the pause, as for a peer's stalled disk. `WriteOverloadTest` at 8 MB/s showed that this is too much for a node's own log, which now stops bulk writes entirely.
With that, 3 million rows were imported at 310,000, 289,000 and 294,000 rows/s, against 296,000, 297,000 and 295,000 before (`benchmarks/import.sh`, alternating, three replicas on one disk and 12 cores).

The run that failed by `UNKNOWN` is a different weakness, and remains. The warm-up sends no batches, and on five busy cores the threads that stage them were runnable for most of the first second.

## The Java client, read replicas, backfills and changes
A model that wrote none of these added them to the check. A stale hit exists for milliseconds, so the reader has to be in the client's process.
`ClientDriver.java` makes the calls that Python names, and returns their `System.nanoTime` values, which are Python's monotonic clock too. Its only loop reads 12 keys every 0.2 ms.
Of consecutive equal hits it keeps the first and the last: no check can fail on one between them without failing on one of those.

Can the new scenarios fail? Each bug ran once, with only the named phases:

| bug | phases | violations |
| --- | --- | --- |
| `lease-past-the-horizon` | `isolate_regions_briefly` | 141 stale answers |
| `cursor-off-the-ring-counts` | `load_behind_paused_client` | 21 stale answers |
| `read-replica-token-only-in-one-entry` | `pause_copies_in_turn`, `run_flash_sale` | 2 in moving sessions |
| The client ignores a key's minimum version | The same | 50 in default sessions, 1 in another |
| `higher-version-keeps-the-cached-row` | `run_flash_sale` | **None** then; [now 20](#a-cached-row-that-outlives-a-newer-answer) |
| The client before `bf361c5` | `overwrite_behind_paused_voter` | 9 reads of replaced writes, and 5 writes out of order |

| finding | evidence | outcome |
| --- | --- | --- |
| A Java caller's own timeout lost its next write of the key | [The review](test-change-review.md#the-rule-applies-only-to-senders-of-bounds) | Fixed in `bf361c5` |
| A caught-up pass omitted an acknowledged backfill if a live write had just replaced it, and came in the next pass | 61 times in 1,033 passes | Fixed in `bf361c5` |
| An upgraded node cannot forward to a shard on 72d2396, so the documented upgrade by shard failed other shards' keys | Almost every such request got "no replica is serving", and none succeeded | The procedure now stops all nodes. The code is unchanged. |

Reading the cache's code found no hole, although it had one: a lookup that was descheduled while its row left the cache could use a later lease. Its author fixed that in `691ffd2`; a million recorded hits had not shown it either.

Two changes to the check followed failures of its new scenarios, and were [reviewed later](test-change-review.md#second-reviews). It rejected the documented `MOVED` of a stopping read replica; that is now allowed for untagged commands during a removal only, and such a write must never appear.
And `upgrade-mixed` expected answers from the last old node after its peers had left, because stopping that node overwrote the start of its outage.

Before the last commit, six whole scenarios ran at load averages of 40 to 140 on 32 cores. `upgrade` passed, and `near-cache` failed only on the feed. `read-replicas`, `read-replicas-off`, `near-cache-small` and `upgrade-mixed`
missed availability, with as little as 30% of writes, and the first two also missed deadlines; so did a first version of `upgrade`. None had a stale hit, a broken session or a lost write.

## All scenarios at d2b1930
Each ran with a fresh seed on its own machine of 8 vCPUs, which is below the 12 that availability asks for. **Eight of 15 passed, so this check is incomplete.**
No finished run had a stale hit, a wrong value, a broken session or an omitted change. The system changed again afterwards, so it has to be repeated.

| scenario | seed | reads | saved writes | lowest availability | result |
| --- | --- | --- | --- | --- | --- |
| `always` | 979380 | 1,449,242 | 162,635 | 99.45% | Passed |
| `off` | 601701 | 1,565,923 | 184,415 | 99.95% | Passed |
| `adaptive` | 564276 | 1,168,475 | 143,023 | 99.98% | Passed |
| `small-buffers` | 708567 | 1,200,517 | 147,593 | 99.84% | Passed |
| `bulk` | 505472 | 1,347,829 | 337,626 | 99.52% | Passed |
| `upgrade` | 102519 | 885,235 | 104,678 | 99.79% | Passed |
| `upgrade-mixed` | 978915 | 715,594 | 92,508 | 99.90% | Passed |
| `replacement` | 620659 | 392,431 | 64,865 | 100.00% | Passed |
| `secure` | 312489 | 1,700,855 | 187,601 | **98.86%** | Failed on the writes of the first 6 s |
| `five` | 814133 | 1,854,697 | 249,701 | **98.28%** | The same; later a port conflict |
| `operations` | 905812 | 635,792 | 87,427 | 100.00% | A port conflict before `restore` |
| `near-cache` | 302103 | 471,344 | 56,893 | 99.71% | A port conflict in the third phase |
| `near-cache-small` | 946496 | 1,182,294 | 143,772 | 100.00% | A port conflict in the fourth phase |
| `read-replicas` | 701906 | | | | No report after 22 minutes; the cause is unknown |
| `read-replicas-off` | 759691 | 6,879,310 | 759,000 | **37.34%** | Failed only availability, 8 times, at a load average of 22 |

The port conflicts were a mistake of the run: `--base-port 16000` put the peer ports into those machines' ephemeral range, from 16384, and a restarted node could not bind its port.
`five` and both `near-cache` runs therefore had no final reads, and **did not check durability**. The two availability misses are unexplained; they resemble [starved starts](#starved-starts-finding-6).

A repeat of `operations` at a load average over 100 failed deadlines and availability, and stopped when `import` found its seed node already killed.
Repeats of `five` and `near-cache-small` beside it failed both too, with 0% of writes in some phases, and stopped when a node did not reply within 60 s. They had no wrong answer and no final reads.
In `five`, drift repair fixed two rows at a serving voter, which was not investigated. A repeat of `near-cache` was aborted; one of its nodes had failed to bind a warm-up port.

## The causes of those failures
A model that wrote none of the product repeated them between cf5aad9 and 26a3a79. The failed runs' logs were gone, so each cause comes from a reproduction.

| failure | evidence | cause |
| --- | --- | --- |
| The first 6 s of `secure` and `five` | In `secure`, 16, 25, 24, 41 and 28 of about 3,600 writes failed on 8 exclusive cores, and 2, 3 and 0 on 12. In the two runs examined, all were sent in the first 2.5 s, and most got `BUSY` for their queueing. The median read took 450 to 500 ms at first, and 5 ms at 5 s. The compilers used 3.5 cores, and I/O threads waited for a core three times as long as they ran. `five` had the same curve, but no failure in two runs. | Code that the warm-up had left cold: it ran one shard, so nothing was forwarded. It now includes forwarding. |
| 37% in `read-replicas-off` | The same seed gave 99.5% on 20 shared cores. On 5 exclusive cores, three of its phases saved 9 to 73% of their writes, and replica threads waited three to ten times as long as they ran. | Lack of CPU: the scenario runs 11 JVMs |
| No report from `read-replicas` | The same seed passed, after 6.5 minutes of load and 4.2 of judging on one thread. The comparison of scans was quadratic. | Probably the judging on a slower machine; a hang is not excluded. Checks now run in four processes, and a load that does not stop is aborted with its stacks. |
| Port conflicts | With the same seeds, `operations` passed. Both `near-cache` scenarios passed every safety check, final reads included, at load averages near 100. They missed deadlines, and one missed availability by a write (98.6%), while the clients themselves were stalled for up to 9 s. | `run` now refuses ports in the ephemeral range. |

**A wrong guess:** that `secure` failed because its clients were starved, and so sent an old `CLOCK`. With a scheduling group each, they were never stalled, and *more* writes failed: 33, 93 and 47.

### Anti-entropy without damage
It called a row settled 5 s after its *stamp*. A write that is pending for longer is committed later, and then differs between replicas while its votes travel.

- On three real nodes, a's outgoing links were cut for 8.5 s after a write, and c's link to b for 1 s longer. Anti-entropy repaired rows in 4 of 8 rounds. Without it, all 8 converged alike.
- `read-replicas-off` logged a repair at three nodes. A voter had just restarted, and scans show two of its writes becoming visible 15 to 20 s after their stamps. The log does not name the key.

So no repair was needed. But anti-entropy could have hidden a real loss from the final reads, so five scenarios now run without it. `five-no-repair` converged and lost nothing, in a run that fell to 2% availability.

### A cached row that outlives a newer answer
`higher-version-keeps-the-cached-row` needs a newer answer that cannot replace the row, and a hit within the old lease of 12 ms.

| attempt | violations |
| --- | --- |
| Each read at confidence 1 is followed, in its callback, by one that can hit; a write every 25 ms | 0: the answer replaced the row |
| And 2% loss, 10 ms of jitter and short pauses (`alternate_misses_and_hits`) | 20 with read replicas, 1 without |

## Purging, moving slots and key turnover
The phases were written from the features' specifications, before the features ran. Four gaps in the traffic and the checks had to close first:

- Every delete followed its write at once, so no old disk held a row that could return. `turnover_load.py` deletes after up to 30 s, rewrites or backfills around the purge, and reads for a minute more.
- A lost row reads as nil with the purge bound, which is *higher* than its version, so every comparison of versions passes. `check_purged_keys` demands a delete between the two.
- The feed's reader was never late. `mirror_load.py` scans, waits for up to five retentions, applies the changes, and has its copy checked as an export.
- Clients knew only the first nodes. `roaming_load.py` takes its sessions to the added ones.

The first version sent backfills throughout, and a backfill defers every purge. They now pause until the first one. Their documented refusal afterwards is left out of availability, in purging scenarios only.

| finding | evidence | outcome |
| --- | --- | --- |
| After a shrink, a restarted node closed every connection that named a moved key, and still said `PONG` | 3,982 exceptions and 32,000 lost requests. It looked up the removed shard's write fence. | Fixed. The check now also fails on a runtime exception in a log. |
| A Java write got `UNAVAILABLE` in a move without a fault | 2 in five moves on idle cores, after 617 and 872 ms of 1,000: `BEFORE` passed during the handoff | Fixed in `da44110` |
| Anti-entropy copied moved rows back to source voters that had dropped them | 44,240 rows in one run, without a wrong answer | Fixed; none in the last run |
| After a cut of 10 s, the healed node accepts writes whose votes wait behind the backlog | On loaded cores, 267 got `UNKNOWN` within 1.1 s, and 138 reads `DEADLINE`. On idle cores they took up to 421 ms. | Open. After a pause, a node forwards such writes. |

Can these scenarios fail? Each planted bug ran once, with one phase:

| bug | phase | violations |
| --- | --- | --- |
| `old-disk-kept-after-a-purge` | `restore_region_from_before_purge` | 7 stale answers, 43 returned rows in copies, and unequal digests |
| A source keeps the rows of slots that left | `restore_disks_from_before_moves` of `moves-purge` | 202 stale answers, 13 rows in copies, and unequal digests |
| The same | `reshard_without_fault` | None: without a purge, the tombstones come back with the slots |

## The check around ee4f264
Each ran once with a random seed. **Eleven runs passed, two failed, and two gave no report.** No run had a wrong answer, and none with final reads lost a write.
Two later commits changed the system (`1176f3b`, `5ce1213`), so **the check has to be repeated.**

| scenario | commit | cores | seed | reads | lowest availability | result |
| --- | --- | --- | --- | --- | --- | --- |
| `purge` | 8cec551 | 8 | 7096 | 3,061,023 | 99.78% | Passed |
| `purge-read-replicas` | 8cec551 | 8 | 22782 | 2,761,203 | 99.79% | Passed |
| `migration` | 8cec551 | 8 | 9197 | 2,183,603 | 99.96% | Passed |
| `secure` | 8cec551 | 8 | 14914 | 1,727,369 | 99.80% | Passed |
| `five-no-repair` | 8cec551 | 8 | 16799 | 1,720,185 | 99.56% | Passed |
| `always` | 8cec551 | 8 | 6141 | 1,426,254 | 99.77% | Passed |
| `bulk` | 8cec551 | 8 | 1252 | 1,295,414 | 99.83% | Passed |
| `operations` | 8cec551 | 8 | 8945 | 676,268 | 99.71% | Passed |
| `upgrade` | ee4f264 | 11 | 4554 | 722,615 | 99.74% | Passed |
| `upgrade-mixed` | ee4f264 | 11 | 13987 | 774,688 | 99.98% | Passed |
| `moves-purge`, three of seven phases | ee4f264 | 11 | 29961 | 2,598,330 | 99.98% | Passed |
| `reshard` | 68ab290 | 11 | 29611 | 5,993,527 | 100% | **Failed** only coverage: it had no outage for the negative controls. It now freezes a node. |
| `read-replicas` | 8cec551 | 8 | 8300 | 3,318,000 | **0%** | **Failed**, and had no final reads |
| `near-cache` | 8cec551 | 8 | | | | Stopped before its report |
| `moves` | 68ab290 | 11 | | | | Stopped during its judging |

`read-replicas` missed availability in three phases in which JVMs had just started, which resembles the lack of CPU above. It then ended on a second failure, **which is open: the shard never became idle.**
That repeats on 11 cores, with no read arriving and no entry pending. It costs CPU time, and its cause is not isolated. The last phase alone does become idle.
In one sample the voters were idle, and all three read replicas were in urgent mode with no waiting read and no lease, which points to `HeartbeatPolicy.isDegraded`.

```sh
promise-check/run --scenario read-replicas --seed 8300 --set warm_up=false --phase restore_old_disks \
  --phase cut_one_link --phase load_behind_paused_client --phase end_idle_periods
```

Not run: `five`, `off`, `adaptive`, `small-buffers`, `replacement`, `near-cache-small`, `read-replicas-off` and `moves-read-replicas`.

One short run included both later commits: `moves-purge` at d5f222a, seed 1067, with only `freeze_nodes` and `isolate_region_across_move`, on 11 busy cores. Its 1,498,093 reads passed every safety check,
and availability was 99.92%. **It failed deadlines,** with 424 late replies. The three printed ones came from a node that had just woken; the cause was not examined.

## The check at b651feeb

Each scenario ran once with seed 1, on 12 cores of a machine whose other 20 were busy. In three samples the host took 26 to 42% of the CPU time, so these were not the idle cores that availability needs.

| scenario | reads | lowest availability | result |
| --- | --- | --- | --- |
| `moves` | 8,130,838 | 99.65% | Passed |
| `read-replicas` | 7,468,401 | 97.13% | **Failed** only availability |
| `near-cache` | 5,093,016 | 98.60% | The same |
| `upgrade` | 1,283,894 | 97.66% | The same |
| `off` | 2,011,465 | 97.36% | The same |
| `adaptive` | 1,574,815 | 98.27% | The same |
| `small-buffers` | 1,636,960 | 98.24% | The same |
| `five` | 1,430,260 | 20.22% | **Failed.** It was overloaded from its first phase, b0 did not serve within 60 s, and there were no final reads. |

In the six, most failed requests were writes with unconfirmed stamps, which is a cost of the clock fixes: [bug 440](bug-440-pause-fails-contended-writes.md), and probably [bug 301](bug-301-contended-write-without-prompt-echo.md) in `cut_one_link`, which failed in four of them.
At e190e018, on seven busy cores, `replacement` passed.

## The check at be867723

`order_checks.py` adds two checks: version order across the keys of a shard, also after a node's `UNKNOWN`, and linearizable `GET`, `MGET` and `EXISTS`. Neither has a tolerance.
As a negative control, the second finds 276 violations among the reads at confidence 0 of `off`.

Each scenario ran once with seed 1, on two vCPUs that builds also used.

| Scenario | Reads | Minutes | Safety checks | Other failures |
| --- | --- | --- | --- | --- |
| `adaptive` | 1,941,379 | 7.5 | Passed | Deadlines; availability once |
| `small-buffers` | 1,852,744 | 6.7 | Passed | Deadlines; availability 3 times |
| `off` | 2,062,452 | 17.8 | Passed | Deadlines; availability 19 times; coverage, since sessions without tokens never went backwards and one phase had no bulk write |

Whether due times or the overload silenced that control of `off` is not known.
`operations` ended without final reads: the check killed the importer's only seed after a fixed 3 s, before the importer had connected. It now waits for the importer's progress.
Run again with only its import phase, it passed the safety checks on 490,484 reads, and missed availability and deadlines.

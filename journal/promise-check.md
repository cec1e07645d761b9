# An independent check of the promises

## Problem
The benchmark's checker and the simulation share code and assumptions with the product. `promise-check/` was written from the
documents alone, in Python on raw sockets; product code was read only afterwards, to diagnose. [The manual](../docs/promise-check.md)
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
| Not checked | Latency, throughput, estimator cost, clock faults, `fdatasync`, the Java client, passwords | |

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

No read at p >= 0.99 was stale in any run; the most at p = 0.9 was 3 in a window. **No full run has passed yet.** Since run 5 the
clients record their own stalls, and the failures coincide with them, but only a run on an idle machine can settle that.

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
| `import` and `export` did not exist at 8edb281 | open |
| `follow_cold_keys` found 0 of 600 stale under every policy, so it does not reproduce the estimator's limit. Probably the steady followers keep the estimator cautious. | open |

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
cause there. That is not shown, and does not explain `five` with a cut link. Next: run each scenario alone.

# The error budget

The rules are in docs/contributing/estimator.md. "Window" is the worst window's share of its stale budget. Simulated figures are from
`./currant simulate-traffic` on the dense catalog, headline geometry and 1% loss.

## The problem

An outside check cut the links into the far region for 2 s, restored them for 0.5 s, cut them again, wrote 1,000 cold keys and read
them there. Under default settings all 1,000 reads were stale, at a stated confidence of 0.9998, in a window that allows 100.
The allowed gap was 1.5 times the median gap of the last 2.5 s plus 8 ms, so the outage had raised it from 8 to 128 ms.

A fixed gap would hide that run, but not the fault. The audit charged a stale read when the missed write arrived, and nothing limited
the estimates made before then. `burst_at_stall` has 1,000 writes acknowledged within 8 ms of the horizon, with no earlier outage:

| Scenario | Policy | Window at 72d2396 (%) | Now (%) |
| --- | --- | --- | --- |
| `burst_at_stall`, seeds 0 to 3 | `always` | 637, 533, 560, 361 | 29, 27, 27, 27 |
| `followers_after_cut` | `always`, `adaptive`, `off` | 83, 139, 177 | 0, 37, 40 |

With the default clock error and heartbeat the burst got through in one seed of six (113%), since the acknowledgement usually falls
just outside the 8 ms. The scenario lowers both and the flush time, and then seven seeds of eight reach the share.

## Why the earlier checks missed it

- Fault seeds last seconds, on few keys. The estimator rarely had its 6,000 reads of evidence, and no seed put a burst of followers
  behind a second cut.
- The traffic scenarios had followers at a stall, but at a steady 10,000 a second, of which few fit in 8 ms, and never within 2.5 s of
  an outage. Their background writes also protect the estimator: after an outage those arrive late, and the calibration refuses
  everything. `followers_after_cut` showed nothing until its background writes stopped.
- The promise check has steady writes too, and no burst of followed cold keys.
- We took "under half the budget in 1,404 runs" for a bound. It was a sample of our own scenarios.

## The rule, and each window

An estimate counts as stale until the horizon has passed its start and the row is unchanged. A node has floor(100,000 x (1-p) / nodes)
of them at most, with the ones found stale.

| Case | Decision |
| --- | --- |
| Overall and per region | The shares of any set of nodes sum to at most the budget. |
| When a stale read leaves the window | A node sees only its own reads, and the narrowest series is one region, one exact p, single-replica answers. Only those answers count, 200,000 of them: a window, and as many for reordering between send and arrival. Expiry by time fails on an idle cluster, whose window never ends. |
| Per p | Counters by power of ten, as before, are unsound: reads at 0.9989 would expire stale reads at 0.999. There is one counter per exact p, 16 at most. After an eviction, every new counter starts as spent. |
| Mixed p | All confidences draw on one count, so for every p, the stale reads that asked for p or more fit p's budget. |
| Mixed p, against the checker's sum of 1-p | No estimator can guarantee this: other nodes may answer 99,999 reads at p = 1 around one stale read. The share is capped by the node's own mean 1-p, which keeps it for a steady mix that all nodes see. The checker is unchanged. |
| Restart | The count is lost, so the share starts as spent. Persisting it would need a flush before each estimate, and would not cover a replaced disk. A new cluster is exempt: its node and W-1 others have empty disks. |
| Reshard | Other nodes may have spent the window's budget, so the share of an added node starts as spent, and so does every share after a shrink. |
| Several I/O threads | One atomic count. A share per thread would be 2 of 16 at p = 0.999 on two shards and eight threads, and a single connection could use no more. |
| Idle reader | A timer verifies its estimates after 10 ms, so that it blocks no other thread. |

The audit looks each row up again. The old one, a mark on the row that an arriving write inspected, lost reads to evictions, snapshot
imports and a second estimate of the key, and guessed the time of the acknowledgement. It gave a lower bound, and the rule needs an upper one.

## What was removed, and what was not

Removed: the mark's budget level, the audit on the write path, the budgets per power of ten, the median gap, and the smaller margin
above p = 0.999. 72d2396 has them.

| Tried | Result |
| --- | --- |
| The strict rule under `adaptive` and `off` | Not built. Behind their 30 ms gap a share of 33 gives 1,100 estimates a second, against 6,800 in calm traffic, and `adaptive` would never release the shard. |
| Removing exposure, which had "no measurable effect" on the sparse catalog | A wrong guess. On the dense one `adaptive` held the whole shard: write p50 51 ms against 19. Restored. |
| No longer discarding the calibration when the budget is exhausted | Under `off`, `followers_trickle` 28% against 8%, and `followers_pulsed` 41% against 30%. Restored: 9% and 33%. |
| The lowest gap ever seen as the usual gap | Not built. Under `adaptive` one surge holds every key, and the limit would stay at 8 ms for good. The lowest median round trip has no such case. A link that becomes slower for good needs a restart before its larger gap is estimated. |

The new audit reports at the horizon, about 10 ms after the write's arrival. Under the statistical policies that costs stale reads:
`followers_1000` went from 25% to 42% under `off`, and from 23% to 38% under `adaptive`. We chose one audit over two.

## The CPU cost

`benchmarks/estimator/profile-traffic.sh mix always` at 450,000 reads/s on three nodes of one core: samples in 10 s, of about 4,500 for reads.
One run per build, not alternating, so differences of a few samples are noise.

| Part | 72d2396 | Now | Change |
| --- | --- | --- | --- |
| The shortest acknowledgement delay | 22 to 27 | 0 to 1 | It sorted 64 samples after every eighth write. The old profile did not count it, so its 1.5 to 1.9% was really about 2.3%. |
| Write histories | 17 to 19 | up to 3 | A write shifts a 10-bit interval in, without branches. Rates and classes are computed by the few scored reads. |
| Replay | 28 to 30 | about 7; once 26 | A strict budget does not depend on a quick model, so evidence lasts 120 s and sampling falls from 2,000 to 400 reads/s. A read that waited is replayed only if its risk refused it. |
| The model | 15 to 18 | 5 to 11 | Rebuilt every 125 ms instead of 20. |
| Estimates behind the gaps of a saturated core | 12 to 17 | about 15 | The audit's second lookup is new; the search for a shorter gap is gone under `always`. |
| Counting answers per confidence | 0 | 4 to 8 | New. |

Together: 0.8 to 1.25%. **The target of 1% is met in two windows of six.** What remains is spread thin, and mostly runs too rarely to stay in
the processor's caches: adding a block of answers to the shared budget takes several microseconds. Next to try: let the replica thread poll the readers' counts.

Tried and dropped: not scoring the rest of a batch once the budget has refused one read, together with a rebuild every 250 ms. The far node had 0.6 to 0.8% and
the near one 1.2 to 1.8%, so the mean stayed at 1.1%.

Attaching the profiler makes the JVM compile again, so nodes now load it at start. A restarted node still shows 4% in its first 10 s, which include its warm-up and
class loading, and 2% afterwards, of the little time that it spends on reads.

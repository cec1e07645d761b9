# The estimator

All figures are simulated, with `./currant simulate-traffic` (headline geometry, 1% loss, unless stated). The final tables
are in estimator-evaluation.md, the formulas in docs/contributing/estimator.md. "Window" is the worst window's share of its stale
budget, and "slow" the share of reads over 10 ms in the worst region and 10 seconds.

## The problem

Without a hold the far replica is about 30 ms behind what it can prove, so every read there waits. Most of them would have
been right. The estimator must pick reads that can be answered at once, state a risk that is true, and keep every window of
100,000 reads within its budget when traffic changes faster than news can travel.

## The design as built

| Part | Why | Without it (`off`, sparse catalog) |
| --- | --- | --- |
| Write rate at three time scales, in 64 bits beside the row | Separates warm keys from cold ones | No window changes, but `adaptive` never releases the shard |
| Exposure instead of the gap | A write cannot be acknowledged in the first part of the gap | No measurable change; evidence limits the stated risk, not exposure |
| Exposure cap, from a 32-bit mark per row | One write to a popular key spoils many reads at once | `sale` 113%, `hot_key_write` 123% |
| Replay calibration | Rates say nothing about readers that follow writers | `followers_1000` 48% against 14%; under `adaptive`, `followers_at_stall` over budget |
| Audit | Replay is blind to reads that were estimated and stale | `followers_1000` 4,954% |
| Maximum gap | During a stall no audit arrives | `followers_at_stall` 3,629% against 265%; under `always` 93% against 0 |

A predictor learned in calm traffic (`pbs`) uses 9% of the budget in calm traffic, 1,149% in the sale and 1,489% in the freeze.

## The test

The fault simulation has at most 30,000 keys and lasts seconds, so its estimator rarely has the 6,000 reads per class that
it needs. The traffic scenarios use 1 or 11.8 million keys and run for up to two simulated minutes. A cold key of the large
catalog is written once in hours, so no warm-up could build its history. Each row's last 24 writes are instead drawn from
its own Poisson process on first use. The estimator never sees the true rate.

A model that had not written the estimator wrote the scenarios, to break it. Development used seeds below 1,000, and the
evaluation seeds from 5,000. One bug was found in the evaluation (below); `adaptive` was then evaluated again from seed 20,000.

## What the first version did

No scenario broke the stale bound beyond the light-speed exception (168 runs; five scenarios were not yet running). But
**`adaptive` gained nothing**: in all 42 headline runs it held the whole shard, and write p50 was 49 ms as under `always`.
It releases the shard when under 0.3% of reads would be refused, and three things kept the share above that.

1. **The exposure cap refused cold keys by chance.** It allowed one estimate per 5.6 s. Reads are Poisson, so a key read
   once a minute was refused 9% of the time. The cap is now a token bucket of size 2, at the cost of one bit. The early read
   also requests the key's hold, which is in place before the third.
2. **Rare classes never got evidence.** A class needs 6,000 reads in 30 s; the warmer rate classes have hundreds. They now
   take the other classes' bound as a prior. The class's own reads are left out of that prior, or they would count twice.
3. **Held keys polluted the calibration.** With 1 and 2 fixed, the sparse catalog worked and the dense one relapsed after
   45 s. Counting refusals by reason and class showed one class, 0.016 to 0.031 writes/s. It mixed cold keys that happened to
   be written twice with warm, held keys that sampling added. Held keys are now neither estimated nor counted.

Each change undone alone (dense catalog, two seeds from 7,000):

| Undone | `adaptive`, calm: write p50 (ms) | slow (%) | `off`: share of the ideal gate, calm (%) | sale (%) |
| --- | --- | --- | --- | --- |
| nothing | 16.0, 16.0 | 0.18, 0.20 | 92, 91 | 86, 85 |
| the early estimate | 48.9, 49.8 | 0 | 85, 85 | 77, 77 |
| the prior | 48.9, 49.8 | 0 | 91, 90 | 85, 85 |
| held keys left out | 46.8, 49.8 | 0.19, 0 | same | same |
| idle holds end after 20 to 40 s (was 90 to 180) | 16.1, 16.1 | 0.12, 0.14 | same | same |
| a surge requests the whole shard | 16.0, 16.0 | 0.18, 0.19 | same | same |

The shorter idle time is a trade: more of the ideal gate's reads stay unheld (70% against 62%), and more are slow.

## Bugs

- **One stale read was charged once per write that it missed.** At 5,000 writes/s that is about 100 times. A floor on the
  debt hid this. When the floor was lowered, one read at the start of a sale stopped all estimates for the rest of the run
  (0.2% of the ideal gate; 86% after the fix).
- **Reads that waited for a shorter gap were not counted as refused.** With 3 followers a second the calibrated risk sits just
  over the limit, so cold reads waited and were then estimated. `adaptive` saw no refusals, and 10.4% and 8.6% of reads were
  slow (seeds 16,081 and 16,082). After the fix: 0.33% and 0.59%. The true count has a price on the dense catalog: the
  shard is released after about 40 s instead of 25 (the test's warm-up went from 25 to 45 s), and overseas it now stays
  mostly held, where 0.37% of reads had been slow. The table above predates this fix.

## Wrong guesses, and changes that rest on argument

- I expected pulses of followers to break the bound, since the audit forgave all debt beyond 5 reads. They reached 23 to 30%
  with or without forgiveness: discarding the calibration already stops estimates for long enough. The debt now goes to a
  window's budget anyway, so that the bound does not depend on that side effect.
- I expected a burst of refusals when a surge ends, since the usual gap is then 0. The request for the whole shard that
  covers this changed nothing in `sale` (0.10% slow either way).
- Feeding audited reads into the calibration gains little: in `followers_rare` and `followers_pulsed`, the 0.9999 bucket
  was stale 89 times per million without it and 77 with it, against 58 stated. Sudden followers dominate both.
- Above p = 0.9999 the audit's minimum credit of 2 could exceed a window's budget, so nothing is estimated there now. Above
  p = 0.999 the 8 ms margin of the maximum gap shrinks with the budget: under `always`, 10,000 followers a second at a stall
  gave up to 12 stale reads, and the budget at 0.9999 is 10. Neither case was seen to fail.
- Without a gap, sampling 1 slot in 64 gave `always` too little evidence to estimate at 20,000 reads/s, so its scenarios
  tested nothing. It is 1 in 16 now. Its CPU cost is below.

## The CPU cost

These figures are from real nodes; docs/performance.md has the tables. JMH costs times call counts predict 0.5% of the time for reads in the standard mix, and the profile shows 1.5 to 1.7%.
JMH runs in the processor's cache, whereas a node returns from the kernel to cold code and tables, so the profile is the figure to believe.

In the profile, rebuilding the model 50 times a second and the sampled replay each take about a third, and write histories a fifth. The rebuild is a fixed cost, and that node spent only a fifth
of its one core on reads. Rebuilding less often without a gap would save at most a third and still miss 1%, and sampling less had left calibration without evidence. Neither was changed.

### A second round

| Change | By itself |
| --- | --- |
| The risk table every 200 ms, or at once when the risk rises | A rebuild averages 1.1 µs instead of 8 (JMH). |
| No read counter of its own; the gate's counters give the rate | Removes 1.6 to 1.9 ns per read (JMH, earlier). |
| 1 slot in 16 to 256, for at least 2,000 samples a second | By arithmetic, a quarter of the samples at 150,000 reads/s. Up to 64,000 reads/s nothing changes. |
| `RowScorer` computes once what a batch shares | No gain in JMH on the busy machine: 11 and 18 ns to score and record, against 11 and 15 earlier. |
| Binary search for a refused read's tolerated gap | The linear search was half of the estimator under `off`; this one is about two fifths. |

Together: pure pages under `always` went from 0.7% to 0.3-0.5% (with inlining, as before), and the standard mix from 1.5-1.7% to 0.8-1.6% on an idle machine. **The target is still missed**, and `off` did not improve. Under `always`
the remainder is spread over write histories, the sampled replay and the model, each a few cache misses per call. Under `off`, scoring and recording one read take 29 ns when warm, and 1% of a cached read is 10.

- Deferring the calibration first also deferred the audit's credit, which then escaped its limit; a unit test caught that. Credit is still earned every 20 ms.
- Twelve runs under `off` (sparse catalog, seeds from 5,000; calm, a sale and four kinds of followers), before and after the first four changes: the worst window was 26% and 23% of the budget. Estimates at 0.9999
  were stale 31 and 39 times per million, against 61 stated, and those at 0.999 32 and 25 times, against 280. The full matrix of estimator-evaluation.md was not repeated.
- **The profiler misled.** It gave 9% under `off`, mostly in the mark's compare-and-set, and I took that for a drained store buffer. But the stacks had `System.nanoTime` below a memory load: the debug
  information of inlined code covered its caller. With the entry points out of line that cost vanished, and 4.3 to 5% remained.

### A third round

Samples in 10 s on the far node under `off`, of about 9,000 for reads; the round began at 4.3 to 5.0%.

| Change | Result |
| --- | --- |
| The scorer keeps what depends only on the model, and capped keys are rejected first | 3.7 to 3.9%. The search for the tolerated gap had 121 of 355 samples. |
| The tolerated gap in closed form; slots sampled in steps of 1/256 instead of powers of two | 3.4 to 3.8%. The closed form still had 100. Under `always`, 1.1 to 2.1% against 1.2 to 2.4%: within the noise. |

I expected the closed form to cut its share by two thirds. It removed most of the instructions and a sixth of the time, so the cost is probably cold code and mispredicted branches: a write's history takes 12 ns in JMH and
100 to 160 on a node. **The target is still missed.** Under `always`, histories, replay and the model take 0.7, 0.5 and 0.3%. Not built: sampling by time instead of by slot, which would keep the code warm
but weight the calibration toward hot keys. A profile of a catch-up did not finish within its 170 s on six cores; during its load, the two live nodes had 1.6 and 1.0%.

### Under the strict budget

At 450,000 reads/s on one-core nodes, the estimator took 0.97 to 1.45%: estimates and their audit 38% of that, replay 25%, the model 15%, answer counts 10% and histories 4%.
A strict budget keeps the bound however late the model reacts. So it now samples 130 reads a second instead of 400, from as little as one slot in 1,024, remembers them for 300 s, and recalibrates every 2 s. The audit's timer went from 10 to 50 ms.
Together these gave 0.40 to 0.66%, after 1.1 and 1.3% in the first window; they were not measured apart, and the second machine was quieter.
A restarted node still misses: it has few reads at first, and samples 2,000 a second until it has evidence. Recalibrating it only every 2 s failed `ErrorBudgetRestartTest`, so it keeps 0.5 s.

## What remains

- `adaptive` needs a round trip to get a hold. Each change of traffic makes about 0.45% of a 10-second window slow at
  12/70/62 ms, and 1.1% overseas. It also needs write histories, which a restart or an eviction loses: without them it holds
  the whole shard. It cannot be the default.
- One shard is simulated. Across a cluster the window is shared, and stale reads of simultaneous attacks add up.
- Fault seeds are too short for `adaptive` to release the shard, so per-key holds meet freezes, stalls and slow links in the
  traffic scenarios but are hardly tested with crashes. The planted bug `held-horizon-for-unheld-keys` survives 20,000 fault
  seeds, and is caught by the calm traffic scenario.

## The CPU cost in a catch-up

**The target is not shown to be met.** No machine was free for the catch-up of 50 million writes, so the only figures of a catch-up are from two cores: 17,000 reads/s per node, and an import of 1 to 1.5 million rows. docs/performance.md has them.
`profile-traffic.sh catch-up` had stopped working, since an import takes no `write_regions`. It now profiles each phase as a whole, every 100 µs.

| Found | Change |
| --- | --- |
| A start computed all 98 survival curves in cold code: 264 of the restarted node's 525 samples, or 66 ms | It computes two. The restarted node went from 5.6% to 3.8%, in runs that also differ in rate and sampling interval. |
| Histories of imported rows: about a seventh during the load | A bulk write of a key that is not cached gets none. It no longer counts toward the exposure cap's write rate either. |
| Each waiting page read the stale count through three objects: 12 to 19% | It reads one field. |
| A survival curve every second: about 5% | Only after 128 new observations of a class, once the node has run for some minutes. Not measured. |

What remains is nearly all per second, about 3 ms while a node gathers its first 20,000 replays and 1.5 ms later. It runs too rarely to stay compiled or cached: a replay takes about 0.8 µs, and passing a sampled key 4 µs.
At 17,000 reads/s the reads take 80 ms a second, so that is 2 to 4%. By arithmetic it falls under 1% once reads take a third of a core. A node that answered only `MGET`, with 0.78 of a core, had 0.28%.

Not landed:

- Passing the time to `Replicator.getAckDelayNanos` saves a clock read per packet, up to 4% of the estimator's time. It shifts the simulation's schedule, and seeds 47 (`EXPIRY`) and 144 (`MEMORY_LEAK`) then failed. Those failures were not diagnosed here.
- A read replica calibrates a risk model that it never uses.
- Sampling in proportion to the reads would keep the share low at any rate, but a small cluster would then need hours to calibrate.

# Confidences behind long gaps

## The problem

An answer at confidence 0 stated 0. The risk model could not say more: its calibration ends at 256 ms, it counts only reads that pass the exposure cap, and a key with fewer than two known writes has no rate.
In a cut, a page needs a number for every row, at gaps of minutes, on nodes with 100 million keys.

## The design

A row's write history changes only when the row is written. So one survival curve S per class of histories answers every question: a row of age a is current behind a gap g with probability S(a+g) / S(a).

| Part | What it is | Why |
| --- | --- | --- |
| Class | The mean of the last 5 intervals in powers of two, and one of four patterns: short history, irregular, accelerating, periodic | The 64 bits beside each cached row already hold the intervals. No memory per key is added, and the write path is unchanged. |
| Age | 8 bins per octave, from 4 ms to 2 years | Fine enough to learn that a job comes back after 300 s |
| Probes | 32 sampled reads a second. The row is read again after as long as its age, from 1 to 300 s. | Sampling reads weights each key as the answers do. A probe enters the life table at its row's age, so 300 s of watching also teach the hazard of a version that is days old. |
| Prior | A Poisson process with a log-uniform rate: a/(a+g) for a row without history | A new node needs an answer before it has evidence. |
| Bursts | The share of reads in a burst that ends within g is added to every row's hazard. | See below. |
| Margin | Each hazard times 1.1, plus one standard error | The calibration limit is one-sided, and the Brier score hardly notices. |
| Restart | The counts, 214 kB, are saved every 30 s. One curve by age alone is learned from all classes, for rows without history. The gap starts at the log's `visibleThrough`. | Histories are lost with the cache, but versions are not. |

## Options not built

- **Replay backwards**, as the risk model does: a read of a version that is x old would have been stale behind a longer gap. It weights keys correctly, by their reads at the end of the gap. But it needs the row as it was before the gap, and six writes erase that.
  Those are exactly the reads that matter.
- **The density of ages**, f(a+g) / f(a), needs no probes, and even works during a cut. It assumes a stationary process: after an import all rows have one age, and it states 0 for all of them.
- **A hook on the write path** would give each probe's first write exactly, at a cache miss per write.
- **Histories on disk** would change the row format for a gain only after restarts.

## What each step gained

`benchmarks/estimator/run calibration 1`, on traffic by a model that did not write the estimator. The figures are the worst decile's stated confidence minus its share of current answers; the limit is 0.02.

| Step | Case | Before | After |
| --- | --- | --- | --- |
| A probe's duration depends on the age alone. Hot keys had been watched for less time, which biased the shared curve. | marketplace, restarted in the cut, 60 s | 0.079 | 0.036 |
| The margin. It changed no Brier score by more than 0.002. | the same | 0.036 | 0.002 |
| | volatile, new disk, 600 s | 0.034 | 0.008 |
| A life table instead of writes per exposure. A constant hazard within a bin turned a job that writes 95% of its keys into one that writes 83%. | repriced, 600 s | 0.042 | 0.008 |
| The share of reads in bursts | frequent sales, 600 s, without equal weights for the cuts | 0.349 | 0.176 |

A wrong guess: that the miss on repriced traffic was due to a cap on a bin's hazard and to linear interpolation. Removing both changed nothing (0.076 both times).

**Bursts.** Probes weight a key by its reads before the gap. A sale multiplies the reads of a key that looked cold, so the deciles with the highest confidence get its stale answers. The start of a burst is soon shifted out of the history.
But by symmetry, as many reads lie within g of their burst's end, and a probe can wait for that. The shape `frequent-sales` was written for this, by the estimator's author.

**Weights.** The first evaluation weighted answers by the traffic's raw read weights. With sales that draw 200 times the reads, a few cuts then held most answers, as if a node's throughput rose twentyfold. Each cut now has the same weight.
That moved no figure of the three other shapes by more than 0.001, and the last row from 0.176 to 0.064.

## Seeds that were not used in development

Seeds 2001 to 2003, run once, after the last change; docs/contributing/estimator.md has the table. On the other model's three shapes, 130 of 144 cases met both limits: 35 of 36 on a running node, 36 after an earlier restart, 28 after a restart in the cut, and 31 with a new disk.

- The running node's miss is marketplace, seed 2002, at 600 s: the top decile stated 0.986 and was current 0.938 of the time. A sale on a popular, quiet key would do that; this was not checked.
- After a restart in the cut, the age of the version alone leaves the Brier score up to 0.044 above the reference. Only saved histories can close that. Saving those of the sampled keys would cover all 20,000 keys of the evaluation and few of a real node's, so it would flatter the figure, and was not built.
- A new disk cannot know a period that is longer than its life. It could copy its donor's calibration; not built.
- The evaluation has 20,000 keys, all cached, and samples 32 reads a second. A node reaches that rate from 2,000 reads/s on.

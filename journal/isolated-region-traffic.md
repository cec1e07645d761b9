# The traffic against which long-gap confidences are judged

`CatalogTraffic` was written by a model that had not read the forecast's design. Each key's writes are the union of three processes:

| Process | Shape |
|---|---|
| Base writes | Poisson. The rate follows the key's popularity to a power, times a log-normal factor; some keys have none. It has a daily cycle, and drifts with the key's read weight. |
| Bursts | They begin without notice, have a log-uniform rate and duration, and attract reads. |
| Repricing | Periodic jobs that pass over their keys in a fixed order, with jitter, and skip some. |

The reference predictor knows each key's rate at the start of the cut, including a burst in progress, and its job's period but not the phase. Knowing the phase or later bursts would be more than a rate.

As a check of the generator, the reference's mean confidence was within 0.011 of the share of current answers, on all three development shapes at gaps of 1, 10, 60 and 600 s (20,000 keys, 40 cuts on the third day, weighted by reads).

## The held-back shapes

Four further shapes were written without any result in view, and run once, with seeds 7001 to 7003, after the forecast was final. A case is one shape, seed and gap; it must meet both targets.

| Node | Cases met, of 48 |
|---|---|
| Running | 41 |
| Restarted in the cut | 40 |
| Restarted before it | 38 |
| Replaced | 36 |

Six of the running node's seven misses are under `flash-sales`. The likely cause, which was not examined, is that a sale which begins during the cut also draws the reads; the reference predictor does not foresee it either, and the Brier excess there is at most 0.007. [The manual](../docs/isolated-region.md#how-accurate-the-confidence-is) has the table.

# Bug 1321: `FALLBACK` overstated the confidence of a missing key

Fixed. No release has it.

## Symptom
In `ForecasterTest`, three of four reads are of an order that was created within the last 2 s, and the rest of a key that is never created. Behind a gap of 10 s all of them find no row, so a quarter of the answers is current. The forecast stated 0.9999.

## Cause
The curve of keys without a version is learned from sampled reads that find no row. While the streams are current, a key that is first read after its creation never gives such a sample.
The manual had named another case: keys that are read shortly *before* their creation. That curve's bins are 69 s wide, so it also spreads such writes over a minute.

## Fix
Each sampled read now also counts as missing, or by the time since its key's first write. Behind a gap g, a missing row is current with the probability missing / (missing + created within g). The forecast states the lower of that and the old figure, which is now within 0.2 to 0.27 in the test.
The counts have the form of those for write bursts, so both use `GapReadCounts`.

## Limits
By reasoning:

- A write of a row that was not cached looks like a creation. That lowers the confidence of missing keys.
- A key with over five writes no longer shows its creation. Its reads count only as a burst.
- Clients that poll a missing key read it more often during a cut than the samples predict.

The traffic of `benchmarks/estimator` was not run again. Only rows without a version get another confidence.

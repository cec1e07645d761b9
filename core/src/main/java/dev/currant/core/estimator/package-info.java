/**
 * The currency estimator. docs/contributing/estimator.md gives an overview.
 *
 * <p>{@link dev.currant.core.estimator.Estimator} decides the reads above confidence 0, as
 * described below. {@link dev.currant.core.estimator.Forecaster} states the confidence of the
 * others.
 *
 * <h2>Error budget</h2>
 *
 * <ul>
 *   <li>All I/O threads and all confidences draw on one count. The node's mean 1-p over its recent
 *       answers caps the share.
 *   <li>An estimate may fill 1 - risk / (1-p) of the share, which keeps the rest for safer reads.
 *   <li>A stale estimate counts for the node's next 200,000 to 400,000 single-replica answers at
 *       the same p. Idle time does not release it, nor do the reads of a {@code DEL}, of a command
 *       that one failed key fails, or with {@code MAXVALUE}.
 *   <li>A restarted or replaced node takes its share as spent for its first 200,000 such answers.
 * </ul>
 *
 * <h2>Risk</h2>
 *
 * <p>Each cached row carries the intervals of its last writes. Its rate rises with the second write
 * of a burst, and falls with the time from its last write to the horizon. A key with fewer than two
 * known writes has no rate. Exposure is the part of the gap, at least half, in which the peers'
 * recent acknowledgement delays allow a missing write.
 *
 * <p>Calibration replays reads: one that returns a version which arrived x ago would have been
 * stale behind a gap longer than x. This also measures readers that follow writers. Reads that pass
 * the exposure cap are counted per gap and class (14 by write rate, 6 by age, 1 for missing keys):
 * those that were scored, and those of 1 slot in 16 to 256. With k such reads among n:
 *
 * <pre>
 * calibrated risk = max((k + 2 sqrt(k) + 3) / (n + m)   over the memory,
 *                       (k - 2 sqrt(k)) / (n + 1)       over the memory, and over the last 0.5 s)
 * </pre>
 *
 * <p>The memory is 120 s under {@code always}, else 30 s. At p = 0.999 the first term needs 6,000
 * reads; m gives a rare class by write rate the other classes' bound as a prior. The second term
 * takes over when traffic changes. k is at least the class's count of stale estimates.
 *
 * <h2>The adaptive hold</h2>
 *
 * <p>Under {@code ack_hold=adaptive} a replica asks its peers to hold writes, and relies on that
 * one round trip later. {@code INFO} shows {@code held_key_buckets} and {@code whole_shard_held}. A
 * key with a hold of its own is never estimated.
 *
 * <ul>
 *   <li>One key (one of 2^20 hash buckets): It is read early for the exposure cap, or its write
 *       rate alone uses the risk limit. Until: It was not read for 20 to 40 s.
 *   <li>The whole shard: At start; when writes surge; when the estimator refuses over 0.3% of the
 *       last second's reads. Until: 5 s after the last of these.
 * </ul>
 */
package dev.currant.core.estimator;

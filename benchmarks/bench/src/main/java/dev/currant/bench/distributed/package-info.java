/**
 * Runs one scenario from several load processes. A hub is their reference clock, relays their write
 * logs and merges their results. See docs/distributed-benchmark.md.
 *
 * <ol>
 *   <li>Catalog. Each process loads an equal range of keys. Those writes are not in the history. A
 *       value from before the run is verified byte by byte, but its version is known only to be
 *       lower than that of every write of the run. A missing catalog key is stale.
 *   <li>Clocks. Every 20 ms, each process measures a round trip to the hub. Each sample bounds the
 *       offset from both sides and widens by 100 ppm of its age; the error bound is half of their
 *       intersection. The limit {@code clock_error_ms} is missed if any bound reaches 2 ms.
 *   <li>Write logs. Every 50 ms, each process sends its completed writes to the hub, which sends
 *       the union to all. A write's times are moved to the earliest that both error bounds allow,
 *       so a read in doubt counts as stale and spends stale budget. It breaks {@code certain_reads}
 *       only if it is stale at the latest time that the bounds allow too: a replica rightly returns
 *       the old value until its own write's acknowledgement.
 *   <li>Reads. Each process checks every one of its own reads against all writes, with the
 *       single-process checks. After the last write, it reads its share of the written keys by
 *       quorum.
 *   <li>Merge. A process outputs verdict counts, latency histograms, and the number of reads and of
 *       stale reads in each millisecond. The hub sums them. A window of the stale bound is the
 *       longest range of milliseconds with at most 100,000 reads, and is also charged with the
 *       stale reads within 1 ms and twice the clock error of either end. The worst window is
 *       therefore an upper bound.
 * </ol>
 */
package dev.currant.bench.distributed;

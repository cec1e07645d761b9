/**
 * Judges a run's measurements against its limits, and prints them.
 *
 * <p>The HTML report embeds Apache ECharts and its licenses. Each point covers half a second. In
 * the JSON result, an infinite or absent number is the string {@code "Infinity"} or {@code "NaN"}.
 *
 * <ul>
 *   <li>Traffic phases and faults: When each traffic entry sent requests; each fault's period. In
 *       {@code --json}, under {@code measurements}: {@code series.phases}, {@code faults}.
 *   <li>Read and write latency: p50, p99 or the maximum, per client region. In {@code --json},
 *       under {@code measurements}: {@code series.requests}.
 *   <li>Stale reads: The worst enforced window that ends at that time, per region and overall. With
 *       several values of p, as a share of that window's budget. In {@code --json}, under {@code
 *       measurements}: {@code series.stale_windows}.
 *   <li>Read paths, throughput: Items by path, and failed items. In {@code --json}, under {@code
 *       measurements}: {@code series.requests}.
 *   <li>Gap: {@code gap_ms} from each node's {@code INFO}. In {@code --json}, under {@code
 *       measurements}: {@code series.gaps}.
 *   <li>Calibration: The stale share of estimated reads against their stated risk, with 95%
 *       intervals. In {@code --json}, under {@code measurements}: {@code history.calibration}.
 * </ul>
 *
 * <p>Every run samples {@code INFO} twice a second, on one thread per node and apart from the
 * measured clients. A node that does not answer in 2 s gets the sample {@code "NaN"}. The JSON
 * series of stale reads and gaps include the warm-up, at negative times.
 */
package dev.currant.bench.report;

/**
 * Collects completed requests, off the clients' threads, into statistics and the history check.
 *
 * <p>A fault's period ends 1 s after the node serves again or the link is restored. A request that
 * overlaps a period is reported under one of these conditions instead of {@code no fault}:
 *
 * <ul>
 *   <li>faulty node's keys: One node is faulty, and it is the local replica of a key of the
 *       request. Limits that apply: fault latency, success.
 *   <li>sent to faulty node: As above, and a stock client sent the request to that node. No limit
 *       applies.
 *   <li>other keys: One node is faulty, and the request does not need it. Limits that apply: fault
 *       latency, success.
 *   <li>link or several faults: The client still reaches W connected replicas. Limits that apply:
 *       success.
 *   <li>no quorum or unspecified: The client does not reach W connected replicas, or the fault is
 *       {@code declared} without a node. Limits that apply: none.
 * </ul>
 */
package dev.currant.bench.measure;

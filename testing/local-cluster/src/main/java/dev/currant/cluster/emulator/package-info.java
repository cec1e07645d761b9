/**
 * The link emulator: relays TCP streams and UDP datagrams between loopback ports with the delay,
 * loss and capacity of a wide-area link. journal/link-emulator.md compares it with the kernel's
 * TCP.
 *
 * <ul>
 *   <li>Delay and jitter: Delayed, in order. TCP streams: Delayed. The handshake delays a
 *       connection's first bytes by one round trip.
 *   <li>Loss: Dropped. TCP streams: Sampled per 1,448-byte segment. The stream stalls until the
 *       retransmission arrives. A lost SYN costs 1 s.
 *   <li>Bandwidth: A 50 ms queue with tail drop. TCP streams: Flows share the capacity, and each
 *       keeps about 1 ms queued.
 *   <li>Cut: Dropped, also those in flight. TCP streams: Stall without a reset, and resume one
 *       delay after the restore. A cut of the reverse direction stops the stream when its window is
 *       full.
 *   <li>Dead target: Dropped. TCP streams: Reset after one round trip.
 *   <li>Size: Dropped above 1,472 bytes. TCP streams: A window of 32 MiB per direction, then
 *       backpressure.
 * </ul>
 *
 * <p>A lost segment is retransmitted after one round trip if three more segments follow it, after
 * two if it is the tail of a flight, and after a round trip plus 200 ms if it was alone in flight.
 * With {@code --congestion-control cubic}, loss also limits throughput.
 *
 * <p>Buffers are bounded: 512 MiB for all streams plus a small reserve per connection, 256 MiB for
 * datagrams, and 8,192 connections.
 *
 * <h2>Differences from a real network</h2>
 *
 * <ul>
 *   <li>{@code connect} succeeds at once, even to a dead node or across a cut; the failure shows at
 *       the first read.
 *   <li>There is no slow start, acknowledgements are never lost, and a stream resumes after a cut
 *       without waiting for a backed-off timer.
 *   <li>Bulk TCP with {@code bbr} is several times faster than a kernel with default socket
 *       buffers.
 *   <li>With {@code cubic}, small messages are limited by bytes where Linux limits them by packets,
 *       so their latency is too low.
 *   <li>Packets of one flow are never reordered or duplicated.
 *   <li>Outside Linux, timers have a resolution of 1 ms.
 * </ul>
 */
package dev.currant.cluster.emulator;

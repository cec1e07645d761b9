/**
 * A reliable, ordered, paced byte stream over datagrams.
 *
 * <p>Streams run over UDP, because one lost TCP segment would stall watermarks for a round trip.
 * Records are compressed in blocks, and cut into numbered segments. On a lossy link, groups of
 * segments get a {@code WindowParity}. Where that is not enough, each is sent up to three times
 * within 5 ms. A segment is sent again if the receiver reports it missing. For 30 s after repeated
 * bursts of loss, it is sent four times within 24 ms. Copies never take a link past 64 MB/s (16
 * without reads), or past the rate that it delivered when its queue last overflowed. A watermark
 * counts only after every record before it. Sending is paced, and slows under a standing queue or
 * above 15% loss. A peer that falls more than {@code stream_buffer_mb} behind loses its stream and
 * catches up in bulk.
 */
package dev.currant.core.stream;

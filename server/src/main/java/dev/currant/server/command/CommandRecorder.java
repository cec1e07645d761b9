package dev.currant.server.command;

import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.Slots;
import dev.currant.server.io.PendingReply;
import dev.currant.server.metrics.FrequentKeys;
import dev.currant.server.metrics.RequestHistogram;
import dev.currant.server.metrics.RequestMetrics;
import dev.currant.server.metrics.RequestSample;
import dev.currant.server.metrics.RequestSampler;
import dev.currant.server.request.Dispatcher;
import dev.currant.server.request.UpdateRequest;
import dev.currant.server.resp.Arguments;
import dev.currant.server.resp.RespWriter;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Feeds executed commands to the metrics and the slow log. A small reply from the cache that is not
 * sampled costs no clock read and no allocation. Owned by one I/O thread. See journal/diagnosis.md.
 */
final class CommandRecorder {
  private static final int MAX_SAMPLED_KEY_COUNT = 4;

  private final RequestMetrics metrics;
  private final Arguments arguments;
  private final RespWriter writer;
  private final Dispatcher dispatcher;
  private final SplittableRandom random;
  private final RequestSampler sampler;
  private final int minTimedReplyBytes;

  CommandRecorder(
      RequestMetrics metrics,
      Arguments arguments,
      RespWriter writer,
      Dispatcher dispatcher,
      SplittableRandom random) {
    this.random = random;
    this.metrics = metrics;
    this.arguments = arguments;
    this.writer = writer;
    this.dispatcher = dispatcher;
    this.sampler = new RequestSampler(random, dispatcher.getClock().getMonotonicNanos());
    this.minTimedReplyBytes =
        metrics.slowLog.logsEveryCommand() ? 0 : ClientActivity.LARGE_REPLY_BYTES;
  }

  /**
   * The parameters after {@code pendingReply} apply if it is null.
   *
   * @param errorCode why the command was refused before it ran
   * @param bodyOffset where the writer has the reply, after any tag
   */
  void recordCommand(
      ClientSession session,
      @Nullable CommandType type,
      boolean tagged,
      @Nullable PendingReply pendingReply,
      @Nullable ErrorCode errorCode,
      int bodyOffset,
      int replyBytes) {
    ClientActivity activity = session.activity;
    if (sampler.isSampleDue()) {
      sampleRequest(session, type, tagged, pendingReply, errorCode, bodyOffset);
    }
    if (type == null || errorCode != null) {
      return;
    }
    if (pendingReply != null) {
      pendingReply.setCommandName(type.name());
    } else if (replyBytes >= minTimedReplyBytes) {
      activity.observeReply(
          session,
          type.name(),
          new CommandKeys(type, arguments),
          activity.lastInputNanos,
          replyBytes,
          /* pendingReply= */ null);
    }
  }

  private void sampleRequest(
      ClientSession session,
      @Nullable CommandType type,
      boolean tagged,
      @Nullable PendingReply pendingReply,
      @Nullable ErrorCode errorCode,
      int bodyOffset) {
    long arrivalNanos = session.activity.lastInputNanos;
    int weight = sampler.takeSample(arrivalNanos);
    metrics.commandCount.add(weight);
    if (type == null || type.firstKeyIndex == 0 || type == CommandType.CEXPLAIN) {
      return;
    }
    boolean isWrite = type.access == CommandType.Access.WRITE;
    if (!isWrite) {
      session.connection.traceRead(metrics.readStages, tagged, weight, arrivalNanos);
    }
    RequestHistogram histogram =
        pendingReply instanceof UpdateRequest
            ? metrics.updates
            : isWrite ? metrics.writes : metrics.reads;
    RequestSample sample = metrics.createSample(histogram, arrivalNanos, weight);
    if (pendingReply == null) {
      sample.recordCompletion(writer.findErrorCode(bodyOffset));
    } else {
      pendingReply.setSample(sample);
    }
    if (errorCode == null) {
      sampleKeys(
          new CommandKeys(type, arguments),
          isWrite ? metrics.writtenKeys : metrics.readKeys,
          weight,
          arrivalNanos);
    }
  }

  /** A forwarded key is counted by the node that stores it. */
  private void sampleKeys(List<byte[]> keys, FrequentKeys target, long weight, long nowNanos) {
    int keyCount = keys.size();
    int stride = Math.ceilDiv(keyCount, MAX_SAMPLED_KEY_COUNT);
    for (int index = random.nextInt(stride); index < keyCount; index += stride) {
      byte[] key = keys.get(index);
      if (dispatcher.shard.ownsSlot(Slots.computeSlot(key))) {
        target.recordKey(key, weight * stride, nowNanos);
      }
    }
  }
}

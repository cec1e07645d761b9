package dev.currant.server.request;

import dev.currant.core.api.DeferredAnswers;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.spi.Row;
import dev.currant.core.update.Update;
import dev.currant.core.update.UpdateReply;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorDetails;
import dev.currant.server.io.ReplyQueue;
import dev.currant.server.resp.RespWriter;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A read command with at least one item that could not be answered at once. The other items are
 * already encoded, and the late ones are inserted between them. A late item passes the gate without
 * a large value, which it fetches once the connection can send it.
 */
public final class ReadRequest extends KeyRequest {
  public static final int MAX_REPLY_BYTES = 32 << 20;
  public static final String REPLY_LIMIT_ERROR =
      "reply exceeds the limit of " + MAX_REPLY_BYTES + ErrorDetails.REPLY_LIMIT_SUFFIX;

  /** A waiting read copies a value of up to this size at once; it is about the read's own size. */
  private static final int MAX_EAGER_VALUE_BYTES = 1024;

  private static final byte[] NO_BYTES = {};

  private final Dispatcher dispatcher;
  private final ReadQuery query;
  private final ReadFormat format;
  private final List<Operation> readsWithoutValues = new ArrayList<>();
  private long omittedValueBytes;
  private long forwardedValueBytes;
  private int forwardedShardIndex;
  private boolean fetchAbandoned;
  private int unansweredCount;
  private byte[] encodedItems = NO_BYTES;
  private int existingKeyCount;
  private long replyBytes;
  private boolean hasAnswer;

  /** Null unless {@link #limitVersion} was called. */
  private @Nullable IdentityHashMap<Operation, Long> maxVersionsByRead;

  public ReadRequest(
      ReplyQueue queue,
      Dispatcher dispatcher,
      KeyOrder order,
      RequestSettings settings,
      ReadQuery query) {
    super(queue, dispatcher, order, settings);
    this.dispatcher = dispatcher;
    this.query = query.copyQuery(settings);
    this.format = query.getFormat();
    this.settings.requestsTtl |=
        (format == ReadFormat.TTL || format == ReadFormat.PTTL)
            && dispatcher.shard.hasFeatureLevel(FeatureLevel.RELEASE_0_4);
    this.settings.options.maxValueBytes = format.hasValues() ? MAX_EAGER_VALUE_BYTES : 0;
  }

  /** Adds a key whose item belongs at {@code replyOffset} in the encoded items. */
  public void addKey(byte[] key, int slot, int replyOffset) {
    Operation operation = new Operation(this, key, slot, false, null);
    operation.replyOffset = replyOffset;
    operations.add(operation);
    unansweredCount++;
  }

  /** Takes the reply's header and the items that were read at once, after their session clock. */
  public void setEncodedItems(
      byte[] items, boolean hasItems, int encodedExistingKeyCount, RequestSettings current) {
    hasAnswer = hasItems;
    encodedItems = items;
    existingKeyCount = encodedExistingKeyCount;
    replyBytes = items.length;
    settings.token.mergeToken(current.token);
  }

  /** Returns whether any key was read without an error. Call this after the reply is written. */
  public boolean hasAnswer() {
    return hasAnswer;
  }

  @Override
  protected boolean isRead() {
    return true;
  }

  @Override
  protected boolean needsPeers() {
    return !settings.options.acceptsUnprovenRow();
  }

  @Override
  boolean isPlainSet() {
    return false;
  }

  @Override
  boolean hidesVersions() {
    return !format.hasMetadata() && !needsStoredRow();
  }

  private boolean needsStoredRow() {
    return settings.usesLeases || settings.requestsMetadata || settings.repliesWithAttributes();
  }

  /** Returns whether {@link Outcome#createGroupedRead} has all that the reply needs. */
  boolean canJoinUpdateGroup() {
    return !needsStoredRow() && dispatcher.shard.hasFeatureLevel(FeatureLevel.RELEASE_0_4);
  }

  /** Returns the outcome of {@code read}, whose own deadline did not limit its group. */
  Outcome createGroupedOutcome(Operation read, UpdateReply reply) {
    return settings.explicitDeadline
            && read.deadlineNanos - dispatcher.getClock().getMonotonicNanos() <= 0
        ? Outcome.createFailure(ErrorCode.DEADLINE, Operation.EXPIRED_IN_QUEUE)
        : Outcome.createGroupedRead(reply);
  }

  /** See {@link Dispatcher#findReachedClock}. */
  long findReachedClock(int slot) {
    return dispatcher.findReachedClock(slot);
  }

  /** Fails {@code read} if it finds a higher version, which may include later updates. */
  void limitVersion(Operation read, long maxVersion) {
    if (maxVersionsByRead == null) {
      maxVersionsByRead = new IdentityHashMap<>();
    }
    maxVersionsByRead.put(read, maxVersion);
  }

  private Outcome getLimitedOutcome(Operation read) {
    Outcome outcome = read.getOutcome();
    return maxVersionsByRead != null
            && outcome.version > maxVersionsByRead.getOrDefault(read, Long.MAX_VALUE)
        ? UpdateGroup.AMBIGUOUS_READ
        : outcome;
  }

  Update convertToUpdate() {
    return new Update.Read(query.getFieldNames());
  }

  /** Only a read that has joined a group or a run has a deadline like a write's. */
  @Override
  protected long measureWindowLatencyNanos(long nowNanos) {
    for (Operation read : operations) {
      if (read.hasDeadline) {
        return UpdateGroup.measureMemberLatencyNanos(read, nowNanos);
      }
    }
    return super.measureWindowLatencyNanos(nowNanos);
  }

  @Override
  boolean needsOrder() {
    return false;
  }

  @Override
  boolean deferOutcome(Operation operation, Outcome outcome) {
    boolean deferred = format.hasValues() && outcome.isValueOmitted() && !exceedsMaxValue(outcome);
    if (deferred) {
      operation.preallocatedBytes = outcome.valueLength;
      omittedValueBytes += outcome.valueLength;
      if (operation.forwarded) {
        forwardedValueBytes += outcome.valueLength;
        forwardedShardIndex = dispatcher.shard.getShardIndex(operation.slot);
      }
      readsWithoutValues.add(operation);
    }
    // A request that still waited at the gate would keep others out of the window.
    if (--unansweredCount == 0) {
      endValueFetch(outcome.isFailure());
      if (!readsWithoutValues.isEmpty()) {
        awaitValueWindow();
      }
    }
    return deferred;
  }

  @Override
  protected long getOmittedValueBytes() {
    return omittedValueBytes;
  }

  @Override
  protected long getForwardedValueBytes() {
    return forwardedValueBytes;
  }

  @Override
  protected int getForwardedShardIndex() {
    return forwardedShardIndex;
  }

  /** The default deadline does not count a wait behind fetches that succeed. */
  @Override
  protected boolean tryAbandonFetch(boolean isShardFailing) {
    fetchAbandoned =
        (settings.explicitDeadline || isShardFailing)
            && readsWithoutValues.getFirst().deadlineNanos
                    - dispatcher.getClock().getMonotonicNanos()
                <= 0;
    return fetchAbandoned;
  }

  @Override
  protected void fetchValues(boolean discarded) {
    boolean abandoned = discarded || fetchAbandoned || tryAbandonFetch(/* isShardFailing= */ false);
    List<Operation> reads = List.copyOf(readsWithoutValues);
    readsWithoutValues.clear();
    omittedValueBytes = 0;
    forwardedValueBytes = 0;
    unansweredCount = reads.size();
    for (Operation read : reads) {
      Outcome failure =
          abandoned
              ? Outcome.createFailure(
                  ErrorCode.DEADLINE, "the deadline passed before the value could be sent")
              : chargeValue(read.preallocatedBytes);
      if (failure == null) {
        Objects.requireNonNull(read.valueFetcher).run();
      } else {
        read.completeOperation(failure);
      }
    }
  }

  @Override
  Outcome admitOutcome(Outcome outcome, int preallocatedBytes) {
    Outcome failure =
        outcome.value == null || outcome.valueLength <= preallocatedBytes
            ? null
            : chargeValue(outcome.valueLength - preallocatedBytes);
    return failure == null ? outcome : failure;
  }

  @Override
  @Nullable ErrorCode findReplyError(Outcome outcome) {
    return outcome.valueLength == Row.NO_VALUE || format.acceptsType(outcome.isHash)
        ? outcome.errorCode
        : ErrorCode.WRONGTYPE;
  }

  /** Returns the failure if {@code byteCount} does not fit the reply or the memory, else null. */
  private @Nullable Outcome chargeValue(int byteCount) {
    if (replyBytes + byteCount > MAX_REPLY_BYTES) {
      return Outcome.createFailure(ErrorCode.ERR, REPLY_LIMIT_ERROR);
    }
    replyBytes += byteCount;
    return tryChargeBytes(byteCount)
        ? null
        : Outcome.createFailure(ErrorCode.BUSY, "client_memory_mb has no room for the value");
  }

  @Override
  protected long getSizeBytes() {
    return super.getSizeBytes() + query.getSizeBytes() + encodedItems.length;
  }

  @Override
  protected void writeReply(RespWriter writer) {
    int start = writer.getSize();
    int offset = 0;
    DeferredAnswers batchAnswers = settings.options.deferredAnswers;
    for (Operation operation : operations) {
      writer.writeRaw(encodedItems, offset, operation.replyOffset - offset);
      offset = operation.replyOffset;
      Outcome outcome = getLimitedOutcome(operation);
      // A dead operation in the old generation would keep its value until a major collection.
      operation.outcome = null;
      if (outcome.errorCode == null) {
        hasAnswer = true;
        writeItem(writer, outcome);
        // A hash was charged with its stored size, which is as little as a sixth of its item's.
        if (writer.getSize() - start + encodedItems.length - offset > MAX_REPLY_BYTES) {
          writer.truncateBytes(start);
          writer.writeError(ErrorCode.ERR, REPLY_LIMIT_ERROR);
          return;
        }
      } else if (format == ReadFormat.CMGET) {
        batchAnswers = null; // The item may have failed after the gate answered it.
        writer.writeError(outcome.errorCode, outcome.errorDetail);
      } else {
        writer.truncateBytes(start);
        writer.writeError(outcome.errorCode, outcome.errorDetail);
        return;
      }
    }
    writer.writeRaw(encodedItems, offset, encodedItems.length - offset);
    format.writeTrailer(writer, existingKeyCount, settings.token);
    if (batchAnswers != null && !wasAbandoned()) {
      batchAnswers.commitAnswers();
    }
  }

  private boolean exceedsMaxValue(Outcome outcome) {
    return outcome.valueLength > settings.maxReplyValueBytes;
  }

  private void writeItem(RespWriter writer, Outcome outcome) {
    existingKeyCount += outcome.valueLength == Row.NO_VALUE ? 0 : 1;
    byte[] value = outcome.value == null ? NO_BYTES : outcome.value;
    if (outcome.metadata != null) {
      query.writeMetadataItem(writer, value, outcome.valueLength, outcome.metadata);
    } else {
      query.writeItem(
          writer,
          value,
          outcome.valueLength,
          outcome.isHash,
          query.convertDeadline(outcome.deadlineMillis, outcome.isDeadlineFinal),
          outcome.originalVersion);
    }
    if (format.hasMetadata()) {
      ReadFormat.writeMetadata(writer, outcome.version, outcome.confidenceBillionths, outcome.path);
    }
  }
}

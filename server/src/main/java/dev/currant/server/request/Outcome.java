package dev.currant.server.request;

import dev.currant.core.spi.Row;
import dev.currant.core.spi.RowAttributes;
import dev.currant.core.update.Expiry;
import dev.currant.core.update.KeyState;
import dev.currant.core.update.UpdateReply;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.KeyMetadata;
import dev.currant.protocol.ReadPath;
import dev.currant.server.resp.Confidence;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result or the error of one read or write. Immutable. */
final class Outcome {
  final @Nullable ErrorCode errorCode;
  final String errorDetail;
  final long version;

  /** Null if the key has no value, or if the read omitted it. */
  final byte @Nullable [] value;

  /** {@link Row#NO_VALUE} if the key has no value. */
  final int valueLength;

  final boolean isHash;

  /** A Unix time, or the result of {@link ReadQuery#convertDeadline} at another node. */
  final long deadlineMillis;

  final boolean isDeadlineFinal;

  /** See {@link RowAttributes#originalVersion}. */
  final long originalVersion;

  /** Null unless the read has the option {@code WITHMETADATA}. */
  final @Nullable KeyMetadata metadata;

  final int confidenceBillionths;
  final ReadPath path;

  /** Empty unless this is the outcome of updates. */
  final List<UpdateReply> updateReplies;

  private Outcome(
      @Nullable ErrorCode errorCode,
      String errorDetail,
      long version,
      List<UpdateReply> updateReplies) {
    this.errorCode = errorCode;
    this.errorDetail = errorDetail;
    this.version = version;
    this.updateReplies = updateReplies;
    this.value = null;
    this.valueLength = Row.NO_VALUE;
    this.isHash = false;
    this.deadlineMillis = KeyState.NO_DEADLINE;
    this.isDeadlineFinal = false;
    this.originalVersion = RowAttributes.NO_ORIGINAL_VERSION;
    this.metadata = null;
    this.confidenceBillionths = 0;
    this.path = ReadPath.QUORUM;
  }

  /** Creates the result of a read. */
  Outcome(
      long version,
      byte @Nullable [] value,
      int valueLength,
      boolean isHash,
      long deadlineMillis,
      boolean isDeadlineFinal,
      long originalVersion,
      @Nullable KeyMetadata metadata,
      int confidenceBillionths,
      ReadPath path) {
    this.errorCode = null;
    this.errorDetail = "";
    this.updateReplies = List.of();
    this.version = version;
    this.value = value;
    this.valueLength = valueLength;
    this.isHash = isHash;
    this.deadlineMillis = deadlineMillis;
    this.isDeadlineFinal = isDeadlineFinal;
    this.originalVersion = originalVersion;
    this.metadata = metadata;
    this.confidenceBillionths = confidenceBillionths;
    this.path = path;
  }

  /** May keep the buffer of {@code row}. */
  static Outcome createRead(
      Row row, boolean withMetadata, int confidenceBillionths, ReadPath path) {
    byte[] value = null;
    if (!row.isValueOmitted()) {
      value = row.valueLength == row.valueBuffer.length ? row.valueBuffer : row.copyValue();
    }
    return new Outcome(
        row.version,
        value,
        row.valueLength,
        row.isHash(),
        row.getDeadlineMillis(),
        row.isDeadlineFinal(),
        row.getOriginalVersion(),
        withMetadata ? row.createMetadata() : null,
        confidenceBillionths,
        path);
  }

  /** Creates the result of a read that the sequencer has answered within a group of updates. */
  static Outcome createGroupedRead(UpdateReply reply) {
    byte[] value = reply.value();
    return new Outcome(
        reply.version(),
        value,
        value == null ? Row.NO_VALUE : value.length,
        reply.status() == UpdateReply.Status.READ_HASH,
        reply.number() == 0 ? KeyState.NO_DEADLINE : -1 - reply.number(),
        /* isDeadlineFinal= */ false,
        RowAttributes.NO_ORIGINAL_VERSION,
        /* metadata= */ null,
        Confidence.roundDown(1),
        ReadPath.QUORUM);
  }

  /** Creates the result of a read that directly follows {@code write} in a {@link WriteRun}. */
  static Outcome createReadOfWrite(Operation write, boolean withValue) {
    Expiry expiry = write.request.settings.expiry;
    return new Outcome(
        /* version= */ 0,
        withValue ? write.value : null,
        write.value == null ? Row.NO_VALUE : write.value.length,
        /* isHash= */ false,
        expiry.setsDeadline() ? -1 - expiry.millis() : KeyState.NO_DEADLINE,
        /* isDeadlineFinal= */ false,
        RowAttributes.NO_ORIGINAL_VERSION,
        /* metadata= */ null,
        Confidence.roundDown(1),
        ReadPath.QUORUM);
  }

  static Outcome createWrite(long version) {
    return new Outcome(null, "", version, List.of());
  }

  static Outcome createUpdate(List<UpdateReply> replies) {
    return new Outcome(null, "", replies.getLast().version(), replies);
  }

  static Outcome createFailure(ErrorCode code, String detail) {
    return new Outcome(code, detail, 0, List.of());
  }

  Outcome copyWithConfidence(int newBillionths, ReadPath newPath) {
    return new Outcome(
        version,
        value,
        valueLength,
        isHash,
        deadlineMillis,
        isDeadlineFinal,
        originalVersion,
        metadata,
        newBillionths,
        newPath);
  }

  boolean isValueOmitted() {
    return value == null && valueLength != Row.NO_VALUE;
  }

  boolean isFailure() {
    return errorCode != null;
  }
}

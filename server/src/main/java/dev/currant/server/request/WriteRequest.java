package dev.currant.server.request;

import dev.currant.core.spi.Row;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.KeyAttributes;
import dev.currant.protocol.Slots;
import dev.currant.server.io.ReplyQueue;
import dev.currant.server.resp.RespWriter;
import org.jspecify.annotations.Nullable;

/** A command that writes or deletes keys. */
public final class WriteRequest extends KeyRequest {
  /** The reply shape. */
  public enum Format {
    /** {@code SET} and {@code MSET}. */
    STATUS,
    /** {@code CSET} and {@code CDEL}. */
    VERSION,
    /** {@code CMSET}: each key has its own outcome. */
    VERSION_PER_KEY,
    /** {@code DEL}: each key is read before it is deleted. */
    EXISTING_COUNT
  }

  private final Format format;

  public WriteRequest(
      ReplyQueue queue,
      Dispatcher dispatcher,
      KeyOrder order,
      RequestSettings settings,
      Format format) {
    super(queue, dispatcher, order, settings);
    this.format = format;
    this.settings.options.maxValueBytes = 0;
    this.settings.options.renewsErrorBudget = false;
  }

  /** A null {@code value} deletes the key. */
  public void addKey(byte[] key, byte @Nullable [] value, KeyAttributes attributes) {
    Operation write = new Operation(this, key, Slots.computeSlot(key), true, value);
    write.attributes = attributes;
    if (format == Format.EXISTING_COUNT) {
      write.precondition = new Operation(this, key, write.slot, false, null);
      operations.add(write.precondition);
    }
    operations.add(write);
  }

  @Override
  boolean isPlainSet() {
    return format == Format.STATUS;
  }

  @Override
  boolean hidesVersions() {
    return format == Format.STATUS || format == Format.EXISTING_COUNT;
  }

  @Override
  protected long measureWindowLatencyNanos(long nowNanos) {
    Operation write = operations.getLast();
    return write.joinedRun && operations.getFirst().joinedRun
        ? UpdateGroup.measureMemberLatencyNanos(write, nowNanos)
        : super.measureWindowLatencyNanos(nowNanos);
  }

  @Override
  boolean needsOrder() {
    return operations.size() > 1 && !settings.options.bulk;
  }

  @Override
  protected void writeReply(RespWriter writer) {
    if (format == Format.VERSION_PER_KEY) {
      writeSuccess(writer, 0);
      return;
    }
    int writeCount = 0;
    int refusedCount = 0;
    int existingKeyCount = 0;
    Outcome failure = null;
    for (Operation operation : operations) {
      Outcome outcome = operation.getOutcome();
      if (!operation.write) {
        existingKeyCount += outcome.valueLength == Row.NO_VALUE ? 0 : 1;
        continue;
      }
      writeCount++;
      if (outcome.isFailure()) {
        failure = outcome;
        refusedCount += outcome.errorCode == ErrorCode.UNKNOWN ? 0 : 1;
      }
    }
    if (failure == null || failure.errorCode == null) {
      writeSuccess(writer, existingKeyCount);
    } else if (writeCount == 1 || refusedCount == writeCount) {
      writer.writeError(failure.errorCode, failure.errorDetail);
    } else {
      // UNAVAILABLE and BUSY promise that nothing was written.
      writer.writeError(
          ErrorCode.UNKNOWN,
          "some of the %d keys may have been written; one failed with %s %s"
              .formatted(writeCount, failure.errorCode, failure.errorDetail));
    }
  }

  /** Writes one key's item of a {@code CMSET} reply. */
  static void writeItem(RespWriter writer, Outcome outcome) {
    if (outcome.errorCode == null) {
      writer.writeVersion(outcome.version);
    } else {
      writer.writeError(outcome.errorCode, outcome.errorDetail);
    }
  }

  private void writeSuccess(RespWriter writer, int existingKeyCount) {
    switch (format) {
      case STATUS -> writer.writeStatus("OK");
      case EXISTING_COUNT -> writer.writeInteger(existingKeyCount);
      case VERSION_PER_KEY -> {
        writer.writeArrayHeader(2);
        writer.writeArrayHeader(operations.size());
        for (Operation operation : operations) {
          writeItem(writer, operation.getOutcome());
        }
        writer.writeToken(settings.token);
      }
      case VERSION -> {
        writer.writeArrayHeader(2);
        writer.writeVersion(operations.getFirst().getOutcome().version);
        writer.writeToken(settings.token);
      }
    }
  }
}

package dev.currant.server.request;

import dev.currant.core.spi.Row;
import dev.currant.core.spi.RowAttributes;
import dev.currant.core.update.KeyState;
import dev.currant.core.update.UpdateReply;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.KeyMetadata;
import dev.currant.server.resp.RespWriter;
import java.util.List;

/** Encodes the part of each row that one read command asks for. Owned by one I/O thread. */
public final class ReadQuery {
  private static final int MISSING_KEY_TTL = -2;
  private static final int PERSISTENT_KEY_TTL = -1;
  private static final long PAST_DEADLINE_MILLIS = 1;

  private final Dispatcher dispatcher;
  private ReadFormat format = ReadFormat.GET;
  private List<byte[]> fieldNames = List.of();
  private int maxValueBytes;
  private boolean withAttributes;
  private boolean withMetadata;
  private boolean withTtl;

  public ReadQuery(Dispatcher dispatcher) {
    this.dispatcher = dispatcher;
  }

  public void setCommand(
      ReadFormat newFormat, List<byte[]> newFieldNames, RequestSettings settings) {
    format = newFormat;
    fieldNames = newFieldNames;
    maxValueBytes = settings.maxReplyValueBytes;
    withAttributes = settings.repliesWithAttributes();
    withMetadata = settings.requestsMetadata;
    withTtl = settings.requestsTtl || format == ReadFormat.TTL || format == ReadFormat.PTTL;
  }

  /** Returns whether each row needs {@link #writeMetadataItem} instead of {@link #writeItem}. */
  public boolean requestsMetadata() {
    return withMetadata;
  }

  public ReadFormat getFormat() {
    return format;
  }

  ReadQuery copyQuery(RequestSettings settings) {
    ReadQuery copy = new ReadQuery(dispatcher);
    copy.setCommand(format, fieldNames, settings);
    return copy;
  }

  /** Returns the only fields that the reply shows, or none if it needs the whole row. */
  List<byte[]> getFieldNames() {
    return fieldNames;
  }

  long getSizeBytes() {
    long sizeBytes = 0;
    for (int index = 0; index < fieldNames.size(); index++) {
      sizeBytes += 3 * Long.BYTES + fieldNames.get(index).length;
    }
    return sizeBytes;
  }

  /** Returns whether a format that shows strings shows such a row as one bulk string. */
  public boolean showsStoredValue(boolean isHash, long deadlineMillis, long originalVersion) {
    return !isHash
        && (!withAttributes
            || (!withMetadata
                && deadlineMillis == KeyState.NO_DEADLINE
                && originalVersion == RowAttributes.NO_ORIGINAL_VERSION));
  }

  /**
   * Writes one row's item, up to its metadata.
   *
   * @param buffer starts with the value, unless the reply omits that
   * @param length the value's length, or {@link Row#NO_VALUE}
   * @param deadlineMillis the result of {@link #convertDeadline}
   */
  public void writeItem(
      RespWriter writer,
      byte[] buffer,
      int length,
      boolean isHash,
      long deadlineMillis,
      long originalVersion) {
    boolean exists = length != Row.NO_VALUE;
    boolean hasWrongType = exists && !format.acceptsType(isHash);
    if ((isHash || hasWrongType) && format.hasValues()) {
      writer.countScannedBytes(Math.max(0, length));
    }
    if (hasWrongType) {
      writer.writeError(ErrorCode.WRONGTYPE, UpdateReply.Status.WRONG_TYPE.formatError(0));
      return;
    }

    format.writeItemHeader(writer);
    switch (format) {
      case EXISTS -> {}
      case MEMORY_USAGE -> {
        if (exists) {
          writer.writeInteger(length);
        } else {
          writer.writeNull();
        }
      }
      case STRLEN -> writer.writeInteger(Math.max(0, length));
      case TYPE -> writer.writeStatus(!exists ? "none" : isHash ? "hash" : "string");
      case TTL, PTTL -> writer.writeInteger(exists ? computeTtl(deadlineMillis) : MISSING_KEY_TTL);
      case GET, MGET -> writeString(writer, buffer, isHash ? Row.NO_VALUE : length);
      case CGET, CMGET -> {
        boolean isRewrite = originalVersion != RowAttributes.NO_ORIGINAL_VERSION;
        if (withAttributes
            && (exists || isRewrite)
            && !showsStoredValue(isHash, deadlineMillis, originalVersion)) {
          writer.writeArrayHeader(isRewrite ? 4 : 3);
          writeString(writer, buffer, length);
          writer.writeInteger(isHash ? 1 : 0);
          writer.writeInteger(deadlineMillis);
          if (isRewrite) {
            writer.writeInteger(originalVersion);
          }
        } else if (exists && isHash) {
          HashReplies hash = new HashReplies(writer, buffer, length);
          writer.writeArrayHeader(2 * hash.countFields());
          hash.writeFields(/* withNames= */ true, /* withValues= */ true);
        } else {
          writeString(writer, buffer, length);
        }
      }
      default -> writeHashItem(writer, new HashReplies(writer, buffer, Math.max(0, length)));
    }
  }

  /** As {@link #writeItem}, for a {@code CGET} or {@code CMGET} with {@code WITHMETADATA}. */
  public void writeMetadataItem(
      RespWriter writer, byte[] buffer, int length, KeyMetadata metadata) {
    format.writeItemHeader(writer);
    writer.writeArrayHeader(6);
    writeString(writer, buffer, length);
    writer.writeInteger(metadata.attributes().isHash() ? 1 : 0);
    writer.writeInteger(metadata.attributes().deadlineMillis());
    writer.writeInteger(metadata.writeVersion());
    writer.writeInteger(metadata.attributes().sequence());
    writer.writeInteger(metadata.blindWriteVersion());
  }

  /**
   * Returns a row's deadline as this read needs it. A remaining time of t ms is -1 - t. It comes
   * from the node that has the row, since no other knows the time by which that shard's keys
   * expire.
   */
  public long convertDeadline(long deadlineMillis, boolean isFinal) {
    if (deadlineMillis == KeyState.NO_DEADLINE || deadlineMillis < 0) {
      return deadlineMillis;
    } else if (withTtl) {
      return -1 - Math.max(0, deadlineMillis - dispatcher.getUnixMillis());
    } else if (!withAttributes || maxValueBytes != RequestSettings.NO_MAX_VALUE) {
      return deadlineMillis;
    }
    // A near cache, which sends no MAXVALUE, compares a deadline with the token's clock. A final
    // one is near, and no longer follows the Unix time.
    return isFinal
        ? PAST_DEADLINE_MILLIS
        : Math.max(
            PAST_DEADLINE_MILLIS,
            Math.min(deadlineMillis, Long.MAX_VALUE / 2) + dispatcher.getTokenLeadMillis());
  }

  private void writeString(RespWriter writer, byte[] buffer, int length) {
    if (length == Row.NO_VALUE) {
      writer.writeNull();
    } else if (length > maxValueBytes) {
      writer.writeInteger(length);
    } else {
      writer.writeBulk(buffer, 0, length);
    }
  }

  private void writeHashItem(RespWriter writer, HashReplies hash) {
    switch (format) {
      case HGET -> hash.writeValue(fieldNames.getFirst());
      case HMGET -> hash.writeValues(fieldNames);
      case HEXISTS -> writer.writeInteger(hash.containsField(fieldNames.getFirst()) ? 1 : 0);
      case HLEN -> writer.writeInteger(hash.countFields());
      case HGETALL -> {
        writer.writeMapHeader(hash.countFields());
        hash.writeFields(/* withNames= */ true, /* withValues= */ true);
      }
      case HKEYS, HVALS -> {
        writer.writeArrayHeader(hash.countFields());
        hash.writeFields(format == ReadFormat.HKEYS, format == ReadFormat.HVALS);
      }
      default -> throw new IllegalStateException(format + " is no hash command");
    }
  }

  /** As in Valkey, {@code TTL} rounds to the nearest second. */
  private long computeTtl(long deadlineMillis) {
    if (deadlineMillis == KeyState.NO_DEADLINE) {
      return PERSISTENT_KEY_TTL;
    }
    long remainingMillis = -1 - deadlineMillis;
    return format == ReadFormat.PTTL ? remainingMillis : (remainingMillis + 500) / 1000;
  }
}

package dev.currant.server.command;

import dev.currant.core.spi.Row;
import dev.currant.server.request.ReadFormat;
import dev.currant.server.request.ReadQuery;
import dev.currant.server.resp.RespWriter;

/**
 * A row whose value the cache copies straight into the reply. The cache may copy several times, and
 * the gate may then refuse the row, so the bytes count only after {@link #completeItem}. Owned by
 * one I/O thread.
 */
final class ReplyRow extends Row {
  private final RespWriter writer;
  private final ReadQuery query;
  private ReadFormat format = ReadFormat.GET;
  private boolean copiesToReply;
  private int itemStart;
  private int valueOffset;

  ReplyRow(RespWriter writer, ReadQuery query) {
    this.writer = writer;
    this.query = query;
  }

  /** Prepares for the rows of the query's current command. */
  void beginCommand(int maxReplyValueBytes) {
    format = query.getFormat();
    copiesToReply = format.showsStrings();
    maxValueBytes = format.hasValues() ? maxReplyValueBytes : 0;
    omitsHashes = format == ReadFormat.GET || format == ReadFormat.MGET;
    valueOffset = 0;
  }

  void beginItem() {
    itemStart = writer.getSize();
  }

  @Override
  public byte[] reserveValue(int length) {
    if (!copiesToReply) {
      return super.reserveValue(length);
    }
    discardItem();
    format.writeItemHeader(writer);
    valueOffset = writer.reserveBulk(length);
    valueLength = length;
    return writer.getBuffer();
  }

  @Override
  public int getValueOffset() {
    return valueOffset;
  }

  /** Leaves the accepted row's item in the writer, up to the end of its value. */
  void completeItem() {
    if (copiesToReply && valueLength != NO_VALUE && !isValueOmitted()) {
      if (query.showsStoredValue(isHash(), getDeadlineMillis(), getOriginalVersion())) {
        return;
      }
      System.arraycopy(
          writer.getBuffer(), valueOffset, super.reserveValue(valueLength), 0, valueLength);
    }

    discardItem();
    if (query.requestsMetadata()) {
      query.writeMetadataItem(writer, valueBuffer, valueLength, createMetadata());
    } else {
      query.writeItem(
          writer,
          valueBuffer,
          valueLength,
          isHash(),
          query.convertDeadline(getDeadlineMillis(), isDeadlineFinal()),
          getOriginalVersion());
    }
  }

  void discardItem() {
    writer.truncateBytes(itemStart);
  }
}

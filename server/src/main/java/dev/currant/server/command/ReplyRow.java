package dev.currant.server.command;

import dev.currant.core.spi.Row;
import dev.currant.server.request.ReadFormat;
import dev.currant.server.resp.RespWriter;

/**
 * A row whose value the cache copies straight into the reply. The cache may copy several times, and
 * the gate may then refuse the row, so the bytes count only after {@link #completeItem}. Owned by
 * one I/O thread.
 */
final class ReplyRow extends Row {
  private final RespWriter writer;
  private ReadFormat format = ReadFormat.GET;
  private int itemStart;
  private int valueOffset;

  ReplyRow(RespWriter writer) {
    this.writer = writer;
  }

  void setFormat(ReadFormat format, int maxReplyValueBytes) {
    this.format = format;
    maxValueBytes = format.hasValues() ? maxReplyValueBytes : 0;
  }

  void beginItem() {
    itemStart = writer.getSize();
  }

  @Override
  public byte[] reserveValue(int length) {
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
    if (valueLength == NO_VALUE || !format.hasValues()) {
      discardItem();
      format.writeValue(writer, null);
    } else if (isValueOmitted()) {
      discardItem();
      format.writeValueLength(writer, valueLength);
    }
  }

  void discardItem() {
    writer.truncateBytes(itemStart);
  }
}

package dev.currant.server.request;

import dev.currant.protocol.ErrorCode;
import dev.currant.server.io.ReplyQueue;
import dev.currant.server.resp.RespWriter;

/**
 * A read command with at least one item that could not be answered at once. The other items are
 * already encoded, and the late ones are inserted between them.
 */
public final class ReadRequest extends KeyRequest {
  public static final int MAX_REPLY_BYTES = 32 << 20;
  public static final String REPLY_LIMIT_ERROR =
      "reply exceeds the limit of " + MAX_REPLY_BYTES + " bytes; request fewer keys";

  private final ReadFormat format;
  private byte[] encodedItems = {};
  private int existingKeyCount;
  private long replyBytes;

  public ReadRequest(
      ReplyQueue queue,
      Dispatcher dispatcher,
      KeyOrder order,
      RequestSettings settings,
      ReadFormat format) {
    super(queue, dispatcher, order, settings);
    this.format = format;
  }

  /** Adds a key whose item belongs at {@code replyOffset} in the encoded items. */
  public void addKey(byte[] key, int slot, int replyOffset) {
    Operation operation = new Operation(this, key, slot, false, null);
    operation.replyOffset = replyOffset;
    operations.add(operation);
  }

  /** Takes the reply's header and the items that were read at once, after their session clock. */
  public void setEncodedItems(byte[] items, int existingCount, RequestSettings current) {
    encodedItems = items;
    existingKeyCount = existingCount;
    replyBytes = items.length;
    settings.token.mergeToken(current.token);
  }

  @Override
  protected boolean isRead() {
    return true;
  }

  @Override
  boolean isPlainSet() {
    return false;
  }

  @Override
  boolean needsOrder() {
    return false;
  }

  @Override
  Outcome admitOutcome(Outcome outcome) {
    if (outcome.value != null && format != ReadFormat.EXISTS) {
      if (replyBytes + outcome.value.length > MAX_REPLY_BYTES) {
        return Outcome.createFailure(ErrorCode.ERR, REPLY_LIMIT_ERROR);
      }
      replyBytes += outcome.value.length;
    }
    return super.admitOutcome(outcome);
  }

  @Override
  protected long getSizeBytes() {
    return super.getSizeBytes() + encodedItems.length;
  }

  @Override
  protected void writeReply(RespWriter writer) {
    int start = writer.getSize();
    int offset = 0;
    for (Operation operation : operations) {
      writer.writeRaw(encodedItems, offset, operation.replyOffset - offset);
      offset = operation.replyOffset;
      Outcome outcome = operation.getOutcome();
      if (outcome.errorCode == null) {
        writeItem(writer, outcome);
      } else if (format == ReadFormat.CMGET) {
        writer.writeError(outcome.errorCode, outcome.errorDetail);
      } else {
        writer.truncateBytes(start);
        writer.writeError(outcome.errorCode, outcome.errorDetail);
        return;
      }
    }
    writer.writeRaw(encodedItems, offset, encodedItems.length - offset);
    format.writeTrailer(writer, existingKeyCount, settings.token);
  }

  private void writeItem(RespWriter writer, Outcome outcome) {
    existingKeyCount += outcome.value == null ? 0 : 1;
    format.writeValue(writer, outcome.value);
    if (format.hasMetadata()) {
      ReadFormat.writeMetadata(writer, outcome.version, outcome.confidenceBillionths, outcome.path);
    }
  }
}

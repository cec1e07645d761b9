package dev.currant.server.request;

import dev.currant.protocol.ErrorCode;
import dev.currant.server.io.Connection;
import dev.currant.server.resp.RespWriter;
import java.util.List;
import java.util.function.LongFunction;

/** {@code KEYS}: a whole scan, each page with its own deadline. Owned by the I/O thread. */
public final class KeysRequest extends BarrierReply implements ScanRequest.PageListener {
  private final Connection connection;
  private final LongFunction<ScanRequest> pageFactory;
  private final RespWriter encodedKeys = new RespWriter();
  private int keyCount;

  /** {@code pageFactory} creates the request for the page that starts at a cursor. */
  public KeysRequest(Connection connection, LongFunction<ScanRequest> pageFactory) {
    super(connection.getReplies());
    this.connection = connection;
    this.pageFactory = pageFactory;
  }

  @Override
  protected long getSizeBytes() {
    return pageFactory.apply(0).getSizeBytes();
  }

  @Override
  protected void startRequest() {
    pageFactory.apply(0).startPage(this);
  }

  @Override
  public void receivePage(long nextCursor, List<byte[]> keys) {
    int previousBytes = encodedKeys.getSize();
    keys.forEach(encodedKeys::writeBulk);
    keyCount += keys.size();

    if (encodedKeys.getSize() > ReadRequest.MAX_REPLY_BYTES) {
      completeError(ErrorCode.ERR, ReadRequest.REPLY_LIMIT_ERROR);
    } else if (!tryChargeBytes(encodedKeys.getSize() - previousBytes)) {
      completeError(ErrorCode.BUSY, "client_memory_mb has no room for the reply");
    } else if (!connection.isOpen()) {
      completeError(ErrorCode.UNAVAILABLE, "the connection has closed");
    } else if (nextCursor != 0) {
      pageFactory.apply(nextCursor).startPage(this);
    } else {
      completeWith(
          writer -> {
            writer.writeArrayHeader(keyCount);
            writer.writeRaw(encodedKeys.getBuffer(), 0, encodedKeys.getSize());
          });
    }
  }

  @Override
  public void receiveError(ErrorCode code, String detail) {
    completeError(code, detail);
  }
}

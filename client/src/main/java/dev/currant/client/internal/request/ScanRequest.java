package dev.currant.client.internal.request;

import dev.currant.client.Change;
import dev.currant.client.CurrantException;
import dev.currant.client.RequestOptions;
import dev.currant.client.ScanPage;
import dev.currant.client.internal.resp.ReplyElements;
import dev.currant.client.internal.session.SessionTokens;
import dev.currant.protocol.KeyAttributes;
import dev.currant.protocol.Limits;
import dev.currant.protocol.resp.RespEncoder;
import dev.currant.protocol.resp.RespReader;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A CSCAN with values. MAXVALUE, which every release accepts, also asks for attributes. */
public final class ScanRequest extends SingleKeyRequest<ScanPage> {
  private static final byte[] CSCAN = RespEncoder.encodeArguments("CSCAN");
  private static final byte[] WITH_VALUES_COUNT =
      RespEncoder.encodeArguments(
          "WITHVALUES", "MAXVALUE", Integer.toString(Limits.MAX_VALUE_BYTES), "COUNT");

  private final long cursor;
  private final int rowLimit;

  public ScanRequest(
      Owner owner, SessionTokens session, RequestOptions options, long cursor, int rowLimit) {
    super(owner, session, options, new byte[0], 0);
    this.cursor = cursor;
    this.rowLimit = rowLimit;
  }

  @Override
  public boolean isRead() {
    return true;
  }

  @Override
  int getArgumentCount() {
    return 7;
  }

  @Override
  void encodeCommand(RespEncoder writer) {
    writer.writeRaw(CSCAN);
    writer.writeBulkNumber(cursor);
    writer.writeRaw(WITH_VALUES_COUNT);
    writer.writeBulkNumber(rowLimit);
  }

  @Override
  public @Nullable CurrantException decodeReply(RespReader reader) throws ProtocolException {
    reader.expectArray(3);
    long nextCursor = reader.readDecimalString();
    int elementCount = reader.readArrayLength();
    List<byte[]> keys = new ArrayList<>();
    List<byte[]> values = new ArrayList<>();
    List<KeyAttributes> attributes = new ArrayList<>();
    List<Change> deletedKeys = new ArrayList<>();
    for (int index = 0; index < elementCount; index += 2) {
      Change row = ReplyElements.readRow(reader, /* hasVersion= */ false);
      if (row.value() == null) {
        deletedKeys.add(row);
      } else {
        keys.add(row.key());
        values.add(row.value());
        attributes.add(row.attributes());
      }
    }
    reader.readTokenWith(getShardToken()::mergeText);
    result = new ScanPage(keys, values, nextCursor, attributes, deletedKeys);
    return null;
  }
}

package dev.currant.client.internal.request;

import dev.currant.client.Change;
import dev.currant.client.ChangePage;
import dev.currant.client.CurrantException;
import dev.currant.client.RequestOptions;
import dev.currant.client.internal.resp.ReplyElements;
import dev.currant.client.internal.session.SessionTokens;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ErrorDetails;
import dev.currant.protocol.ErrorReason;
import dev.currant.protocol.Limits;
import dev.currant.protocol.resp.RespEncoder;
import dev.currant.protocol.resp.RespReader;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A CHANGES command. */
public final class ChangesRequest extends SingleKeyRequest<ChangePage> {
  private final byte[] encodedCommand;

  /** The replicas whose log does not reach back to the cursor. */
  private int expiredMask;

  public ChangesRequest(
      Owner owner, SessionTokens session, RequestOptions options, String cursor, int rowLimit) {
    super(owner, session, options, new byte[0], cursor.length());
    this.encodedCommand =
        RespEncoder.encodeArguments(
            "CHANGES",
            cursor,
            "COUNT",
            Integer.toString(rowLimit),
            "MAXVALUE",
            Integer.toString(Limits.MAX_VALUE_BYTES));
    // Each change of replica repeats rows.
    this.hedgeDecided = true;
  }

  @Override
  public boolean isRead() {
    return true;
  }

  @Override
  int getArgumentCount() {
    return 6;
  }

  @Override
  void encodeCommand(RespEncoder writer) {
    writer.writeRaw(encodedCommand);
  }

  @Override
  public CurrantException interpretError(CurrantException error) {
    if (error.getReason() == ErrorReason.CURSOR_BEFORE_LOG) {
      expiredMask |= replyingBit;
    }
    return (getShard().voterMask & ~expiredMask) == 0
        ? CurrantException.createForCode(ErrorCode.ERR, ErrorDetails.CURSOR_EXPIRED)
        : error;
  }

  @Override
  public @Nullable CurrantException decodeReply(RespReader reader) throws ProtocolException {
    reader.expectArray(4);
    String nextCursor = reader.readText();
    boolean caughtUp = reader.readInteger() != 0;
    List<Change> changes = new ArrayList<>();
    for (int remaining = reader.readArrayLength(); remaining > 0; remaining--) {
      reader.expectArray(3);
      changes.add(ReplyElements.readRow(reader, /* hasVersion= */ true));
    }
    reader.readTokenWith(getShardToken()::mergeText);
    result = new ChangePage(changes, nextCursor, caughtUp);
    return null;
  }
}

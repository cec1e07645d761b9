package dev.currant.client.internal.request;

import dev.currant.client.CurrantException;
import dev.currant.client.Expiry;
import dev.currant.client.RequestListener.Operation;
import dev.currant.client.RequestOptions;
import dev.currant.client.WriteResult;
import dev.currant.client.internal.session.SessionTokens;
import dev.currant.protocol.resp.RespEncoder;
import dev.currant.protocol.resp.RespReader;
import java.net.ProtocolException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A CSET, or a CDEL if the value is null. */
public final class WriteRequest extends KeyWriteRequest<WriteResult> {
  private static final byte[] CSET = RespEncoder.encodeArguments("CSET");
  private static final byte[] CDEL = RespEncoder.encodeArguments("CDEL");

  private final List<String> expiryArguments;
  private byte @Nullable [] value;

  /** Keeps {@code value}. */
  public WriteRequest(
      Admission admission,
      SessionTokens session,
      RequestOptions options,
      byte[] key,
      byte @Nullable [] value,
      Expiry expiry) {
    super(admission, session, options, key, value == null ? 0 : value.length);
    this.value = value;
    this.expiryArguments = expiry.listArguments();
  }

  @Override
  public Operation getOperation() {
    return Operation.WRITE;
  }

  @Override
  int getArgumentCount() {
    return value == null ? 2 : 3 + expiryArguments.size();
  }

  @Override
  void encodeCommand(RespEncoder writer) {
    writer.writeRaw(value == null ? CDEL : CSET);
    writer.writeBulk(key);
    if (value != null) {
      writer.writeBulk(value);
      expiryArguments.forEach(writer::writeBulk);
    }
  }

  @Override
  public @Nullable CurrantException decodeReply(RespReader reader) throws ProtocolException {
    reader.expectArray(2);
    result = new WriteResult(readVersionAndToken(reader));
    return null;
  }

  @Override
  public void completeCall(@Nullable CurrantException error) {
    // A connection may still refer to this finished request; it must not retain the value.
    if (value != null) {
      value = new byte[0];
    }
    super.completeCall(error);
  }
}

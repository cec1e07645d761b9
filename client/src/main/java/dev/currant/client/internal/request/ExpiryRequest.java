package dev.currant.client.internal.request;

import dev.currant.client.CurrantException;
import dev.currant.client.RequestListener.Operation;
import dev.currant.client.RequestOptions;
import dev.currant.client.internal.session.SessionTokens;
import dev.currant.protocol.resp.RespEncoder;
import dev.currant.protocol.resp.RespReader;
import java.net.ProtocolException;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A CGET of only the attributes of a row. */
public final class ExpiryRequest extends SingleKeyRequest<Optional<Instant>> {
  private static final byte[] OMIT_VALUE = RespEncoder.encodeArguments("MAXVALUE", "0");

  public ExpiryRequest(Owner owner, SessionTokens session, RequestOptions options, byte[] key) {
    super(owner, session, options, key, 0);
  }

  @Override
  public Operation getOperation() {
    return Operation.READ;
  }

  @Override
  public boolean isRead() {
    return true;
  }

  @Override
  int getArgumentCount() {
    return 4;
  }

  @Override
  void encodeCommand(RespEncoder writer) {
    writer.writeBulk("CGET");
    writer.writeBulk(key);
    writer.writeRaw(OMIT_VALUE);
  }

  @Override
  public @Nullable CurrantException decodeReply(RespReader reader) throws ProtocolException {
    reader.expectArray(5);
    long deadlineMillis = 0;
    if (reader.peekType() == '*') {
      boolean hasWriteVersion = reader.readArrayLength() == 4;
      skipValue(reader);
      reader.readInteger();
      deadlineMillis = reader.readSignedInteger();
      if (hasWriteVersion) {
        reader.readSignedInteger();
      }
    } else {
      skipValue(reader);
    }

    long version = reader.readVersion();
    reader.readConfidence();
    reader.readPath();
    readTrackedToken(reader);
    recordVersion(key, version, null, /* precedingRequest= */ null);
    result =
        deadlineMillis == 0 ? Optional.empty() : Optional.of(Instant.ofEpochMilli(deadlineMillis));
    return null;
  }

  private static void skipValue(RespReader reader) throws ProtocolException {
    if (reader.peekType() == ':') {
      reader.readInteger();
    } else {
      reader.readValue();
    }
  }
}

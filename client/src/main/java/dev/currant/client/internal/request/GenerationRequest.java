package dev.currant.client.internal.request;

import dev.currant.client.CurrantException;
import dev.currant.client.RequestOptions;
import dev.currant.client.internal.session.SessionTokens;
import dev.currant.protocol.resp.RespEncoder;
import dev.currant.protocol.resp.RespReader;
import java.net.ProtocolException;
import org.jspecify.annotations.Nullable;

/** A GENERATION command. */
public final class GenerationRequest extends SingleKeyRequest<String> {
  private static final byte[] GENERATION = RespEncoder.encodeArguments("GENERATION");

  private final boolean fetchesRemovalStep;

  public GenerationRequest(
      Owner owner, SessionTokens session, RequestOptions options, boolean fetchesRemovalStep) {
    super(owner, session, options, new byte[0], 0);
    this.fetchesRemovalStep = fetchesRemovalStep;
  }

  @Override
  public boolean isRead() {
    return true;
  }

  @Override
  int getArgumentCount() {
    return fetchesRemovalStep ? 2 : 1;
  }

  @Override
  void encodeCommand(RespEncoder writer) {
    writer.writeRaw(GENERATION);
    if (fetchesRemovalStep) {
      writer.writeBulk("REMOVALSTEP");
    }
  }

  @Override
  public @Nullable CurrantException decodeReply(RespReader reader) throws ProtocolException {
    result = reader.readText();
    return null;
  }
}

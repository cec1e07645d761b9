package dev.currant.client.internal.request;

import dev.currant.client.CurrantException;
import dev.currant.client.RequestOptions;
import dev.currant.client.WriteResult;
import dev.currant.client.internal.session.KeySequencer;
import dev.currant.client.internal.session.SessionTokens;
import dev.currant.client.internal.topology.SlotRoutes;
import dev.currant.protocol.resp.RespEncoder;
import dev.currant.protocol.resp.RespReader;
import java.net.ProtocolException;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** A CSET, or a CDEL if the value is null. */
public final class WriteRequest extends SingleKeyRequest<WriteResult> {
  private static final byte[] CSET = RespEncoder.encodeArguments("CSET");
  private static final byte[] CDEL = RespEncoder.encodeArguments("CDEL");

  public final int slot;
  public final KeySequencer.Group group;

  private byte @Nullable [] value;

  /** {@code routes} and {@code group} have counted the write. It keeps {@code value}. */
  public WriteRequest(
      Owner owner,
      SlotRoutes routes,
      int slot,
      KeySequencer.Group group,
      SessionTokens session,
      RequestOptions options,
      byte[] key,
      byte @Nullable [] value) {
    super(owner, session, options, key, value == null ? 0 : value.length);
    this.value = value;
    this.routes = routes;
    this.slot = slot;
    this.group = group;
  }

  @Override
  public boolean isRead() {
    return false;
  }

  @Override
  public void visitWrittenSlots(IntConsumer action) {
    action.accept(slot);
  }

  @Override
  int getArgumentCount() {
    return value == null ? 2 : 3;
  }

  @Override
  void encodeCommand(RespEncoder writer) {
    writer.writeRaw(value == null ? CDEL : CSET);
    writer.writeBulk(key);
    if (value != null) {
      writer.writeBulk(value);
    }
  }

  @Override
  public @Nullable CurrantException decodeReply(RespReader reader) throws ProtocolException {
    reader.expectArray(2);
    result = new WriteResult(reader.readVersion());
    recordVersion(key, result.version(), null, readTrackedToken(reader));
    return null;
  }

  @Override
  public void completeCall(@Nullable CurrantException error) {
    // A connection may still refer to this finished request; it must not retain the value.
    if (value != null) {
      value = new byte[0];
    }
    Objects.requireNonNull(routes).finishWrite(slot);
    group.finishWrite(/* mayRepeat= */ false);
    super.completeCall(error);
  }
}

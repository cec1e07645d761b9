package dev.currant.client.internal.request;

import dev.currant.client.CurrantException;
import dev.currant.client.RequestOptions;
import dev.currant.client.internal.session.KeySequencer;
import dev.currant.client.internal.session.SessionTokens;
import dev.currant.client.internal.topology.SlotRoutes;
import dev.currant.protocol.resp.RespReader;
import java.net.ProtocolException;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** A write, delete or atomic update of one key. */
public abstract class KeyWriteRequest<T> extends SingleKeyRequest<T> {
  /** Where a write goes. {@code routes} and {@code group} have counted it. */
  public record Admission(Owner owner, SlotRoutes routes, int slot, KeySequencer.Group group) {}

  public final int slot;
  public final KeySequencer.Group group;

  KeyWriteRequest(
      Admission admission,
      SessionTokens session,
      RequestOptions options,
      byte[] key,
      int valueBytes) {
    super(admission.owner(), session, options, key, valueBytes);
    this.routes = admission.routes();
    this.slot = admission.slot();
    this.group = admission.group();
  }

  @Override
  public final boolean isRead() {
    return false;
  }

  @Override
  public final void visitWrittenSlots(IntConsumer action) {
    action.accept(slot);
  }

  /** Reads the version and the token that end the reply, and returns the version. */
  final long readVersionAndToken(RespReader reader) throws ProtocolException {
    long version = reader.readVersion();
    recordVersion(key, version, null, readTrackedToken(reader));
    return version;
  }

  @Override
  public void completeCall(@Nullable CurrantException error) {
    Objects.requireNonNull(routes).finishWrite(slot);
    group.finishWrite(/* mayRepeat= */ false);
    super.completeCall(error);
  }
}

package dev.currant.client.internal.resp;

import dev.currant.client.CurrantException;
import dev.currant.client.ReadResult;
import dev.currant.protocol.resp.ErrorReply;
import dev.currant.protocol.resp.RespReader;
import java.net.ProtocolException;
import org.jspecify.annotations.Nullable;

/** Reads the elements that have a type in the client's API. */
public final class ReplyElements {
  private ReplyElements() {}

  /** Consumes the next element if it is an error, and otherwise returns null. */
  public static @Nullable CurrantException pollError(RespReader reader) throws ProtocolException {
    ErrorReply error = reader.pollError();
    return error == null ? null : CurrantException.createForCode(error.code(), error.detail());
  }

  /** Reads the four elements value, version, confidence and path. */
  public static ReadResult readItem(RespReader reader) throws ProtocolException {
    return new ReadResult(
        reader.readValue(), reader.readVersion(), reader.readConfidence(), reader.readPath());
  }
}

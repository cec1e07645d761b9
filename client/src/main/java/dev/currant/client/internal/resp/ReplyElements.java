package dev.currant.client.internal.resp;

import dev.currant.client.Change;
import dev.currant.client.CurrantException;
import dev.currant.client.ReadResult;
import dev.currant.protocol.HashCodec;
import dev.currant.protocol.KeyAttributes;
import dev.currant.protocol.resp.ErrorReply;
import dev.currant.protocol.resp.RespReader;
import java.net.ProtocolException;
import java.util.SortedMap;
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
    boolean isHash = reader.peekType() == '*';
    byte[] value =
        isHash
            ? readHash(reader, reader.readArrayLength(), reader.readBytes())
            : reader.readValue();
    return readMetadata(reader, value, isHash);
  }

  /** Reads the three elements that follow {@code value}. */
  public static ReadResult readMetadata(RespReader reader, byte @Nullable [] value, boolean isHash)
      throws ProtocolException {
    return new ReadResult(
        value, isHash, reader.readVersion(), reader.readConfidence(), reader.readPath());
  }

  /** Reads a key and its value with attributes, and a version if {@code hasVersion}. */
  public static Change readRow(RespReader reader, boolean hasVersion) throws ProtocolException {
    byte[] key = reader.readBytes();
    boolean hasAttributes = reader.peekType() == '*';
    if (hasAttributes) {
      reader.expectArray(2);
    }
    byte[] value = reader.readValue();
    KeyAttributes attributes;
    try {
      attributes = hasAttributes ? KeyAttributes.parseText(reader.readText()) : KeyAttributes.NONE;
    } catch (IllegalArgumentException exception) {
      throw new ProtocolException(exception.getMessage());
    }
    return new Change(
        key,
        attributes.isDeleted() ? null : value,
        hasVersion ? reader.readVersion() : 0,
        attributes);
  }

  /** Converts a flat array of names and values to the stored form, after its first name. */
  public static byte[] readHash(RespReader reader, int elementCount, byte[] firstName)
      throws ProtocolException {
    if (elementCount == 0 || elementCount % 2 != 0) {
      throw new ProtocolException("a hash cannot have " + elementCount + " elements");
    }

    SortedMap<byte[], byte[]> fields = HashCodec.createFieldMap();
    fields.put(firstName, reader.readBytes());
    for (int index = 2; index < elementCount; index += 2) {
      fields.put(reader.readBytes(), reader.readBytes());
    }
    return HashCodec.encodeFields(fields);
  }
}

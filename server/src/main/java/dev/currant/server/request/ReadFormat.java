package dev.currant.server.request;

import dev.currant.core.spi.Row;
import dev.currant.protocol.ReadPath;
import dev.currant.protocol.SessionToken;
import dev.currant.server.resp.RespWriter;
import org.jspecify.annotations.Nullable;

/** The reply shape of each read command. */
public enum ReadFormat {
  GET,
  MGET,
  EXISTS,
  STRLEN,
  TYPE,
  CGET,
  CMGET;

  private static final byte[][] ENCODED_PATHS = encodePaths();

  public void writeHeader(RespWriter writer, int keyCount) {
    if (this == CMGET) {
      writer.writeArrayHeader(2);
    }
    if (this == CMGET || this == MGET) {
      writer.writeArrayHeader(keyCount);
    }
  }

  /** Returns false if the reply needs at most the lengths of the values. */
  public boolean hasValues() {
    return this != EXISTS && this != STRLEN && this != TYPE;
  }

  /** Writes the value, or nil, and what precedes it. */
  public void writeValue(RespWriter writer, byte @Nullable [] value) {
    writeItemHeader(writer);
    if (!hasValues()) {
      return;
    }
    if (value == null) {
      writer.writeNull();
    } else {
      writer.writeBulk(value);
    }
  }

  /** As {@link #writeValue}, for a value that exceeds {@code MAXVALUE}. */
  public void writeValueLength(RespWriter writer, int valueLength) {
    writeItemHeader(writer);
    writer.writeInteger(valueLength);
  }

  /** Writes what precedes a value. */
  public void writeItemHeader(RespWriter writer) {
    if (hasMetadata()) {
      writer.writeArrayHeader(this == CGET ? 5 : 4);
    }
  }

  /** Returns true if {@link #writeMetadata} must follow each value. */
  public boolean hasMetadata() {
    return this == CGET || this == CMGET;
  }

  public static void writeMetadata(
      RespWriter writer, long version, int confidenceBillionths, ReadPath path) {
    writer.writeVersion(version);
    writer.writeConfidence(confidenceBillionths);
    writer.writeRaw(ENCODED_PATHS[getPathIndex(path)]);
  }

  /** Returns an item's share of the total that a reply without values reports. */
  public int measureItem(int valueLength) {
    return valueLength == Row.NO_VALUE ? 0 : this == STRLEN ? valueLength : 1;
  }

  public void writeTrailer(RespWriter writer, int itemTotal, SessionToken token) {
    if (hasMetadata()) {
      writer.writeToken(token);
    } else if (this == TYPE) {
      writer.writeStatus(itemTotal == 0 ? "none" : "string");
    } else if (!hasValues()) {
      writer.writeInteger(itemTotal);
    }
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal only indexes a table built from values().
  private static int getPathIndex(ReadPath path) {
    return path.ordinal();
  }

  private static byte[][] encodePaths() {
    byte[][] encodedPaths = new byte[ReadPath.values().length][];
    RespWriter writer = new RespWriter();
    for (ReadPath path : ReadPath.values()) {
      writer.writeBulk(path.getWireName());
      encodedPaths[getPathIndex(path)] = writer.removeBytes(0);
    }
    return encodedPaths;
  }
}

package dev.currant.server.request;

import dev.currant.protocol.ReadPath;
import dev.currant.protocol.SessionToken;
import dev.currant.server.resp.RespWriter;

/** The reply shape of each read command. */
public enum ReadFormat {
  GET,
  MGET,
  EXISTS,
  STRLEN,
  MEMORY_USAGE,
  TYPE,
  TTL,
  PTTL,
  HGET,
  HMGET,
  HGETALL,
  HEXISTS,
  HLEN,
  HKEYS,
  HVALS,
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
    return this != EXISTS
        && this != STRLEN
        && this != MEMORY_USAGE
        && this != TYPE
        && this != TTL
        && this != PTTL;
  }

  /** Returns whether an item shows a string's value as it is stored. */
  public boolean showsStrings() {
    return this == GET || this == MGET || hasMetadata();
  }

  /** Returns false if an existing key of that type gets {@code WRONGTYPE}. */
  boolean acceptsType(boolean isHash) {
    return switch (this) {
      case GET, STRLEN -> !isHash;
      case HGET, HMGET, HGETALL, HEXISTS, HLEN, HKEYS, HVALS -> isHash;
      case MGET, EXISTS, MEMORY_USAGE, TYPE, TTL, PTTL, CGET, CMGET -> true;
    };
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

  public void writeTrailer(RespWriter writer, int existingKeyCount, SessionToken token) {
    if (hasMetadata()) {
      writer.writeToken(token);
    } else if (this == EXISTS) {
      writer.writeInteger(existingKeyCount);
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

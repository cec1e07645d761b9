package dev.currant.client;

import dev.currant.protocol.SessionToken;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The tokens of one session: one per shard that it has used, and the imported one.
 *
 * <p>A shard's I/O thread merges a reply's token before it completes the call, and encodes the
 * token when it sends a request. A call made after a result was delivered is sent later by that
 * same thread, so it carries that result's token.
 */
final class SessionTokens {
  private static final int MAX_IMPORT_CHARACTERS = 256;

  private final Topology topology;
  private final AtomicReferenceArray<@Nullable ShardToken> shardTokens;
  private volatile byte @Nullable [] importText;

  SessionTokens(Topology topology) {
    this.topology = topology;
    this.shardTokens = new AtomicReferenceArray<>(topology.shards.size());
  }

  /** Only the shard's I/O thread may call this method. */
  ShardToken getShardToken(int shardIndex) {
    ShardToken token = shardTokens.get(shardIndex);
    if (token == null) {
      token = new ShardToken(topology.createEmptyToken());
      shardTokens.set(shardIndex, token);
    }
    return token;
  }

  /** Only the shard's I/O thread may call this method. */
  byte[] encodeShardToken(int shardIndex) {
    return getShardToken(shardIndex).encodeText(importText);
  }

  String exportToken() {
    SessionToken merged = decodeImportedToken();
    for (int shardIndex = 0; shardIndex < shardTokens.length(); shardIndex++) {
      ShardToken token = shardTokens.get(shardIndex);
      if (token != null) {
        token.mergeInto(merged);
      }
    }
    return new String(merged.encodeText(), StandardCharsets.US_ASCII);
  }

  synchronized void importToken(String token) {
    if (token.length() > MAX_IMPORT_CHARACTERS) {
      throw new IllegalArgumentException(
          "session token is longer than " + MAX_IMPORT_CHARACTERS + " characters");
    }
    byte[] text = token.strip().getBytes(StandardCharsets.US_ASCII);
    SessionToken merged = decodeImportedToken();
    merged.mergeText(text, 0, text.length);
    importText = merged.encodeText();
  }

  private SessionToken decodeImportedToken() {
    SessionToken token = topology.createEmptyToken();
    byte[] text = importText;
    if (text != null) {
      token.mergeText(text, 0, text.length);
    }
    return token;
  }
}

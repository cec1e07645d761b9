package dev.currant.client.internal.session;

import dev.currant.client.internal.topology.SlotRoutes;
import dev.currant.client.internal.topology.Topology;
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
public final class SessionTokens {
  private static final int MAX_IMPORT_CHARACTERS = 256;

  private final Topology topology;
  private final boolean sendsTokens;

  /** Replaced by a longer copy when shards are added. Changed only under the lock. */
  private volatile AtomicReferenceArray<@Nullable ShardToken> shardTokens;

  private volatile int routesGeneration;
  private volatile byte @Nullable [] importText;
  private volatile long importClock;

  public SessionTokens(Topology topology, int routesGeneration) {
    this(topology, routesGeneration, /* sendsTokens= */ true);
  }

  private SessionTokens(Topology topology, int routesGeneration, boolean sendsTokens) {
    this.sendsTokens = sendsTokens;
    this.routesGeneration = routesGeneration;
    this.topology = topology;
    this.shardTokens = new AtomicReferenceArray<>(topology.shards.size());
  }

  /**
   * Returns tokens that collect the clocks of replies, while their requests carry an empty token. A
   * node echoes a request's token, and the client's may hold another shard's clock from a forwarded
   * reply.
   */
  public static SessionTokens createReceiveOnly(Topology topology, int routesGeneration) {
    return new SessionTokens(topology, routesGeneration, /* sendsTokens= */ false);
  }

  /** From this call on, an export covers the shard. */
  public ShardToken getShardToken(ShardState shard) {
    ShardToken token = findShardToken(shard);
    return token != null ? token : addShardToken(shard);
  }

  private @Nullable ShardToken findShardToken(ShardState shard) {
    AtomicReferenceArray<@Nullable ShardToken> tokens = shardTokens;
    return shard.shardIndex < tokens.length() ? tokens.get(shard.shardIndex) : null;
  }

  private synchronized ShardToken addShardToken(ShardState shard) {
    ShardToken token = findShardToken(shard);
    if (token != null) {
      return token;
    }
    if (shard.shardIndex >= shardTokens.length()) {
      AtomicReferenceArray<@Nullable ShardToken> longer =
          new AtomicReferenceArray<>(shard.shardIndex + 1);
      for (int shardIndex = 0; shardIndex < shardTokens.length(); shardIndex++) {
        longer.set(shardIndex, shardTokens.get(shardIndex));
      }
      shardTokens = longer;
    }
    token = new ShardToken(topology.createEmptyToken(), shard);
    shardTokens.set(shard.shardIndex, token);
    return token;
  }

  /** Must precede each call that uses {@code routes}. */
  public void followRoutes(SlotRoutes routes) {
    if (routes.generation != routesGeneration) {
      mergeShardTokens();
      routesGeneration = routes.generation;
    }
  }

  /** Makes every shard cover what the session has seen of any, since a key may have moved. */
  public synchronized void mergeShardTokens() {
    importToken(exportToken());
  }

  /** Returns the highest clock of the session's floor in the shard. */
  public long getFloorClock(ShardState shard) {
    return Math.max(importClock, getShardToken(shard).getHighestClock());
  }

  /** Only the shard's I/O thread may call this method. */
  public byte[] encodeShardToken(ShardState shard, boolean checksVersions) {
    return sendsTokens
        ? getShardToken(shard).encodeText(importText, checksVersions)
        : topology.createEmptyToken().encodeText();
  }

  public String exportToken() {
    SessionToken merged = decodeImportedToken();
    for (int shardIndex = 0; shardIndex < shardTokens.length(); shardIndex++) {
      ShardToken token = shardTokens.get(shardIndex);
      if (token != null) {
        token.mergeInto(merged);
      }
    }
    return new String(merged.encodeText(), StandardCharsets.US_ASCII);
  }

  public synchronized void importToken(String token) {
    if (token.length() > MAX_IMPORT_CHARACTERS) {
      throw new IllegalArgumentException(
          "session token is longer than " + MAX_IMPORT_CHARACTERS + " characters");
    }
    byte[] text = token.strip().getBytes(StandardCharsets.US_ASCII);
    SessionToken merged = decodeImportedToken();
    merged.mergeText(text, 0, text.length);
    importText = merged.encodeText();
    importClock = merged.getHighestClock();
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

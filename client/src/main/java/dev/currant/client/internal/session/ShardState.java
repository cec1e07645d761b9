package dev.currant.client.internal.session;

import dev.currant.client.internal.cache.RemoteAnswers;
import dev.currant.client.internal.cache.VersionTracker;
import dev.currant.client.internal.platform.ClientClock;
import dev.currant.client.internal.topology.Topology;
import dev.currant.protocol.SessionToken;
import dev.currant.protocol.WriteFence;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * What all requests and sessions of a client share of one shard. Its I/O thread owns the mutable
 * state.
 */
public final class ShardState {
  public final int shardIndex;
  public final ClientClock clock;
  public final @Nullable Executor callbackExecutor;

  /** The attempt bits of the shard's voters. */
  public final int voterMask;

  public final WriteFence writeFence = new WriteFence();
  public final RemoteAnswers remoteAnswers = new RemoteAnswers();

  /** Holds the token of the reply that is being decoded. */
  public final SessionToken replyToken;

  /** Null without a near cache, until reads may alternate between copies or have a fallback. */
  public volatile @Nullable VersionTracker tracker;

  public ShardState(
      int shardIndex, Topology topology, ClientClock clock, @Nullable Executor callbackExecutor) {
    this.shardIndex = shardIndex;
    this.clock = clock;
    this.callbackExecutor = callbackExecutor;
    this.voterMask = (1 << topology.regions.size()) - 1;
    this.replyToken = topology.createEmptyToken();
  }
}

package dev.currant.simulation.client;

import dev.currant.client.internal.cache.CachedRow;
import dev.currant.client.internal.cache.LeaseRequest;
import dev.currant.client.internal.cache.NearCache;
import dev.currant.client.internal.cache.VersionTracker;
import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestOptions;
import dev.currant.history.Operation;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.ReadPath;
import dev.currant.protocol.SessionToken;
import dev.currant.simulation.node.Node;
import dev.currant.simulation.node.NodeProcess;
import dev.currant.simulation.node.Shard;
import dev.currant.simulation.runtime.Durations;
import dev.currant.simulation.runtime.MachineClock;
import dev.currant.simulation.runtime.SimulationContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A client with the Java client's near cache and per-key session checks, on its own machine. */
final class CachingClient {
  private static final double STALL_PROBABILITY = 0.01;
  private static final double OTHER_NODE_PROBABILITY = 0.05;

  /** Never reached, because the choice of the evicted row does not follow from the seed. */
  private static final long CACHE_BYTES = 256 << 20;

  private static final double EVICTION_PROBABILITY = 0.02;

  final int regionIndex;
  final MachineClock clock;
  final NearCache cache;
  private final Shard shard;
  private final SimulationContext context;
  private final Clients clients;
  private final VersionTracker tracker;
  private final Session refreshSession;
  private final long clockOffsetNanos;
  private final int preferredNodeIndex;
  private final Map<Node, LeasingConnection> connectionsByNode = new HashMap<>();
  private final List<Runnable> pausedTasks = new ArrayList<>();
  private boolean paused;

  CachingClient(Shard shard, Clients clients, int regionIndex, SessionToken emptyToken) {
    this.shard = shard;
    this.context = shard.getContext();
    this.clients = clients;
    this.regionIndex = regionIndex;
    this.preferredNodeIndex = shard.drawNodeInRegion(regionIndex);
    this.clock = new MachineClock(context, 0);
    this.cache = new NearCache(CACHE_BYTES);
    this.tracker = new VersionTracker(emptyToken, cache, clock.readSlewedNanos());
    this.refreshSession = new Session(Operation.NO_SESSION, emptyToken);
    this.clockOffsetNanos = clock.getWallNanos() - clock.readSlewedNanos();
  }

  /** Answers from the cache, or else from a node. The session's token is its floor. */
  void readKey(Session session, int keyIndex, double confidence, Runnable onSuccess) {
    if (context.drawBoolean(EVICTION_PROBABILITY)) {
      cache.evictRow(shard.getKeySpace().getKey(keyIndex));
    }
    if (confidence < 1 && tryCache(session, keyIndex)) {
      onSuccess.run();
    } else if (!paused) {
      new Read(session, keyIndex, confidence, onSuccess).sendAttempt();
    }
  }

  /** Records a hit in the history, or returns false. */
  boolean tryCache(Session session, int keyIndex) {
    CachedRow row =
        paused
            ? null
            : cache.findRow(
                shard.getKeySpace().getKey(keyIndex),
                tracker,
                session.token().getHighestClock(),
                clock.readSlewedNanos(),
                getWallMillis(),
                _ -> new Read(refreshSession, keyIndex, 0, () -> {}).sendAttempt());
    if (row != null) {
      ReadResult result = new ReadResult();
      byte[] value = row.copyValue();
      if (value != null) {
        result.row.valueBuffer = value;
        result.row.valueLength = value.length;
      }
      result.row.version = row.getVersion();
      result.path = ReadPath.LEASE;
      result.confidence = 1;
      Read hit = new Read(session, keyIndex, 0, () -> {});
      hit.adoptResult(result);
      hit.recordRead();
    }
    return row != null;
  }

  void writeKey(Session session, int keyIndex, Runnable onSuccess) {
    Call call = new Call(clients, true, keyIndex, regionIndex);
    SessionToken token = exportToken(session);
    call.nodeIndex = drawNodeIndex();
    call.session = new Session(session.id(), token);
    call.completionListener =
        _ -> {
          if (call.hasSucceeded()) {
            recordReply(session, token, call, null, null);
            onSuccess.run();
          }
        };
    clients.sendCall(call);
  }

  SessionToken exportToken(Session session) {
    SessionToken token = session.token().copyToken();
    tracker.mergeCurrentTokenInto(token);
    return token;
  }

  /** Stops the process, and optionally the machine's monotonic clock as a suspension does. */
  void pauseProcess(long durationNanos, boolean stopsClock) {
    if (paused) {
      return;
    }
    paused = true;
    if (stopsClock) {
      clock.suspendUntil(context.getNowNanos() + durationNanos);
    }
    context
        .events()
        .scheduleAfter(
            durationNanos,
            () -> {
              paused = false;
              pausedTasks.forEach(Runnable::run);
              pausedTasks.clear();
            });
  }

  void runUnlessPaused(Runnable task) {
    if (paused) {
      pausedTasks.add(task);
    } else {
      task.run();
    }
  }

  long drawStallNanos() {
    return context.drawBoolean(STALL_PROBABILITY)
        ? context.drawUpTo(30 * Durations.MILLISECOND)
        : 0;
  }

  long getWallMillis() {
    return clock.getWallNanos() / Durations.MILLISECOND;
  }

  private int drawNodeIndex() {
    return context.drawBoolean(OTHER_NODE_PROBABILITY) || !shard.getNode(regionIndex).isServing()
        ? context.random().nextInt(shard.getScenario().replicaCount)
        : regionIndex;
  }

  /** A client that prefers a read replica stays with it, whatever happens to the voter. */
  private int drawReadNodeIndex() {
    return preferredNodeIndex != regionIndex
            && shard.getNode(preferredNodeIndex).isServing()
            && !context.drawBoolean(OTHER_NODE_PROBABILITY)
        ? preferredNodeIndex
        : shard.drawNodeInRegion(drawNodeIndex());
  }

  private void recordReply(
      Session session,
      SessionToken token,
      RecordedCall call,
      byte @Nullable [] value,
      @Nullable LeaseRequest leaseRequest) {
    boolean cacheable = tracker.recordToken(token, session.token(), clock.readSlewedNanos());
    tracker.recordVersion(
        shard.getKeySpace().getKey(call.keyIndex),
        call.version,
        value,
        cacheable ? leaseRequest : null);
  }

  private @Nullable LeasingConnection openConnection(int nodeIndex, int keyIndex) {
    Node node = shard.getCluster().drawPresumedOwner(keyIndex).getNode(nodeIndex);
    NodeProcess process = node.getProcess();
    if (process == null) {
      return null;
    }
    return connectionsByNode.compute(
        node,
        (_, connection) ->
            connection == null
                    || connection.isClosed()
                    || context.drawBoolean(shard.getScenario().reconnectProbability)
                ? new LeasingConnection(shard, this, nodeIndex, process.drawRequestHandler())
                : connection);
  }

  private final class Read extends RecordedCall {
    private final Session session;
    private final Runnable onSuccess;
    private final int nodeIndex = drawReadNodeIndex();
    private final long minimumVersion;
    private final SessionToken token;
    private boolean hasCurrentToken;
    private long clientClockNanos;
    private @Nullable LeasingConnection connection;
    private @Nullable LeaseRequest leaseRequest;
    private byte @Nullable [] value;

    Read(Session session, int keyIndex, double confidence, Runnable onSuccess) {
      super(false, keyIndex, CachingClient.this.regionIndex);
      this.session = session;
      this.onSuccess = onSuccess;
      this.confidence = confidence;
      this.sentNanos = context.getNowNanos();
      this.minimumVersion = tracker.getMinimumVersion(shard.getKeySpace().getKey(keyIndex));
      this.token = session.token().copyToken();
      tracker.mergeAgedTokenInto(token);
    }

    void sendAttempt() {
      LeasingConnection opened = openConnection(nodeIndex, keyIndex);
      if (opened != null) {
        connection = opened;
        clientClockNanos = clock.readSlewedNanos() + clockOffsetNanos;
        opened.sendRead(this);
        leaseRequest = opened.leases.getLatestRequest();
      }
    }

    @Override
    public byte @Nullable [] getValue() {
      return value;
    }

    @Override
    public long getClientClockNanos() {
      return clientClockNanos;
    }

    @Override
    public void copyOptionsTo(RequestOptions options) {
      options.confidence = confidence;
      options.quorum = false;
      options.timeoutNanos = Call.DEFAULT_TIMEOUT_NANOS;
      options.sessionClock = clients.getSessionClock(token, nodeIndex);
    }

    @Override
    public void replyToRead(ReadResult result, long sessionClock) {
      adoptResult(result);
      mergeReplyClocks(token, nodeIndex, sessionClock, shard.getScenario().replicaCount);
      Objects.requireNonNull(connection).deliverReply(this::receiveAnswer);
    }

    @Override
    public void replyToWrite(long version, long sessionClock) {
      throw new IllegalStateException("a read got the reply to a write");
    }

    @Override
    public void replyWithError(ErrorCode code, String message) {
      errorCode = code;
    }

    void adoptResult(ReadResult result) {
      writeId = clients.getWrittenValues().identifyValue(keyIndex, result.row);
      value = result.row.copyValue();
      setReadResult(result);
    }

    void recordRead() {
      addRecord(clients.getHistory(), context.getNowNanos(), session.id(), false);
      clients.countDynamicRead(path);
      if (context.trace().isLogging()) {
        context
            .trace()
            .logLine(
                "caching client %d, session %d: key %d has version %d by %s"
                    .formatted(regionIndex, session.id(), keyIndex, version, path));
      }
    }

    private void receiveAnswer() {
      if (version < minimumVersion && !hasCurrentToken) {
        hasCurrentToken = true;
        tracker.mergeCurrentTokenInto(token);
        sendAttempt();
        return;
      }
      recordReply(session, token, this, value, leaseRequest);
      recordRead();
      onSuccess.run();
    }
  }
}

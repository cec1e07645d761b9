package dev.currant.server.request;

import dev.currant.core.api.Replica;
import dev.currant.core.spi.Clock;
import dev.currant.core.time.VoterWallClocks;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.forward.Forwarder;
import dev.currant.server.io.IoThread;
import dev.currant.server.replica.ReplicaProvider;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The parts of one I/O thread that execute requests. Owned by that thread. */
public final class Dispatcher implements KeyLane.Runner {
  public final LocalShard shard;
  public final ReadRouter reads;
  final WriteRouter writes;
  private final RemoteCalls remoteCalls;
  private final IoThread thread;
  private final Forwarder forwarder;

  public Dispatcher(
      NodeConfig config,
      IoThread thread,
      ReplicaProvider replicas,
      Forwarder forwarder,
      HandbackFence handbackFence,
      RandomGenerator random) {
    this.thread = thread;
    this.forwarder = forwarder;
    this.shard = new LocalShard(config, replicas, thread.getEventLoop(), forwarder, handbackFence);
    this.remoteCalls =
        new RemoteCalls(
            getClock(),
            thread.getEventLoop(),
            forwarder,
            shard::getSlotMap,
            shard.getIndex(),
            random);
    this.reads = new ReadRouter(config, thread, shard, remoteCalls, handbackFence);
    this.writes = new WriteRouter(thread, shard, forwarder, remoteCalls, handbackFence);
  }

  public Clock getClock() {
    return thread.getResources().clock;
  }

  /** Returns an id that no other client clock of this node has. */
  public long createClientClockId() {
    return thread.getResources().lastClientClockId.incrementAndGet();
  }

  /** Returns a recent clock that the shard of {@code slot} has reached, or 0 if none is known. */
  long findReachedClock(int slot) {
    LocalReplicaView view = shard.getServingView();
    if (view != null && shard.ownsSlot(slot)) {
      return view.instance().replica().getSessionClock();
    }
    return forwarder.findReportedClock(shard.getShardIndex(slot));
  }

  RemoteCalls getRemoteCalls() {
    return remoteCalls;
  }

  /** Runs {@code task} on the I/O thread. Thread-safe. */
  @Override
  public void executeTask(Runnable task) {
    thread.getEventLoop().execute(task);
  }

  /** Starts an operation that is in no lane. */
  void startOperation(Operation operation) {
    if (operation.write) {
      writes.startWrite(operation);
    } else {
      reads.startRead(operation);
    }
  }

  @Override
  public void beginPipeline() {
    shard.beginPipeline();
  }

  public void beginPipeline(long nowNanos) {
    shard.beginPipeline(nowNanos);
  }

  @Override
  public void startRead(Operation read) {
    reads.startRead(read);
  }

  @Override
  public WriteRoute selectRoute(Operation write) {
    return writes.selectRoute(write);
  }

  @Override
  public void attemptWrite(Operation write, WriteRoute route) {
    writes.attemptWrite(write, route);
  }

  /** Returns the time with which the local shard compares deadlines. */
  long getUnixMillis() {
    LocalReplicaView view = shard.getServingView();
    return view == null
        ? TimeUnit.NANOSECONDS.toMillis(getClock().getWallNanos())
        : view.instance().replica().getUnixMillis();
  }

  /** Returns how far a current token's clock is ahead of {@link #getUnixMillis}. */
  long getTokenLeadMillis() {
    Replica replica = shard.getReplica();
    return replica == null
        ? 0
        : TimeUnit.NANOSECONDS.toMillis(replica.getSessionClock()) - replica.getUnixMillis();
  }

  long getShardLeadMillis() {
    Replica replica = shard.getReplica();
    return replica == null ? 0 : replica.getShardLeadMillis();
  }

  /** Returns whether {@link #estimateWriteAgeNanos} may rest on one wall clock of several. */
  public boolean lacksVoterWallClocks() {
    Replica replica = shard.getReplica();
    return replica == null || replica.lacksVoterWallClocks();
  }

  public long estimateWriteAgeNanos(VoterWallClocks.TimedWrite write) {
    Replica replica = shard.getReplica();
    return replica == null
        ? write.computeAgeNanos(getClock().getWallNanos())
        : replica.estimateWriteAgeNanos(write);
  }
}

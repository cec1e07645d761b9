package dev.currant.simulation.node;

import dev.currant.core.spi.CatchUpSource;
import dev.currant.core.spi.Entry;
import dev.currant.simulation.runtime.Durations;
import dev.currant.simulation.runtime.ProcessScheduler;
import dev.currant.simulation.runtime.SimulatedThread;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.storage.Disk;
import dev.currant.simulation.storage.RowTable;
import dev.currant.simulation.storage.SimulatedStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Bulk catch-up over a simulated TCP connection, step by step as {@link CatchUpSource} specifies.
 */
final class SimulatedCatchUpSource implements CatchUpSource {
  private static final int SNAPSHOT_CHUNK_COUNT = 3;
  private static final int MAX_DELIVERY_COUNT = 3;
  private static final double VOLUNTARY_SNAPSHOT_PROBABILITY = 0.05;
  private static final long STEP_TIMEOUT_NANOS = Durations.SECOND;
  private static final long RETRANSMIT_NANOS = 200 * Durations.MILLISECOND;

  private final Shard shard;
  private final SimulationContext context;
  private final Node node;
  private final ProcessScheduler scheduler;
  private final SimulatedThread thread;
  private final SimulatedStorage storage;

  // An interrupted snapshot resumes in the next fetch, whoever its donor is.
  private int importedChunkCount;
  private long lowestChunkVisibleThrough = Long.MAX_VALUE;

  SimulatedCatchUpSource(
      Shard shard,
      Node node,
      ProcessScheduler scheduler,
      SimulatedThread thread,
      SimulatedStorage storage) {
    this.shard = shard;
    this.context = shard.getContext();
    this.node = node;
    this.scheduler = scheduler;
    this.thread = thread;
    this.storage = storage;
  }

  @Override
  public Fetch startFetch(int donorIndex, long sinceClock, Listener listener) {
    SimulatedFetch fetch = new SimulatedFetch(shard.getNode(donorIndex), sinceClock, listener);
    node.logEvent("fetch from node " + donorIndex + " since " + sinceClock);
    thread.execute(() -> fetch.callDonor(fetch::serveFirstRequest));
    return fetch;
  }

  /** Methods named serve run on the donor; the others run on this node's catch-up thread. */
  private final class SimulatedFetch implements Fetch {
    private final Node donor;
    private final Listener listener;
    private long sinceClock;
    private long replyCount;
    private long donorPurgeBound;
    private boolean ended;

    SimulatedFetch(Node donor, long sinceClock, Listener listener) {
      this.donor = donor;
      this.sinceClock = sinceClock;
      this.listener = listener;
    }

    @Override
    public void cancelFetch() {
      context.events().scheduleAfter(context.drawUpTo(STEP_TIMEOUT_NANOS / 20), () -> ended = true);
    }

    void serveFirstRequest(NodeProcess donorProcess) {
      if (donorProcess.getStorage().getDisk().getReplayFloor() > sinceClock
          || sinceClock < storage.getDisk().getPurgeState().readerClock()
          || context.drawBoolean(VOLUNTARY_SNAPSHOT_PROBABILITY)) {
        serveChunk(donorProcess);
      } else {
        serveReplay(donorProcess);
      }
    }

    private void serveReplay(NodeProcess donorProcess) {
      Disk donorDisk = donorProcess.getStorage().getDisk();
      if (donorDisk.getReplayFloor() > sinceClock) {
        serveReply(donorProcess, () -> failFetch("the log no longer reaches back to the snapshot"));
        return;
      }
      List<Entry> rows = donorDisk.replayLog(sinceClock);
      long visibleThrough = donorDisk.getVisibleThrough();
      int deliverySize = 1 + rows.size() / (1 + context.random().nextInt(MAX_DELIVERY_COUNT));
      serveReply(donorProcess, () -> deliverReplay(rows, deliverySize, visibleThrough));
    }

    private void serveChunk(NodeProcess donorProcess) {
      donorProcess.getStorage().pinLogUntil(context.getNowNanos() + STEP_TIMEOUT_NANOS);
      int chunkIndex = importedChunkCount;
      Disk donorDisk = donorProcess.getStorage().getDisk();
      long visibleThrough = Math.max(donorDisk.getVisibleThrough(), donorDisk.getReplayFloor());
      RowTable donorRows = donorProcess.getStorage().getRowStore().getVisibleRows();
      List<Entry> rows = new ArrayList<>();
      for (int index = chunkIndex; index < donorRows.getKeyCount(); index += SNAPSHOT_CHUNK_COUNT) {
        Entry row = donorRows.getRow(index);
        if (row != null) {
          rows.add(row);
        }
      }
      serveReply(donorProcess, () -> importChunk(chunkIndex, rows, visibleThrough));
    }

    private void serveReply(NodeProcess donorProcess, Runnable continuation) {
      long donorClock = donorProcess.getReplica().getSessionClock();
      donorPurgeBound = donorProcess.getReplica().getPurgeBound();
      Runnable receipt =
          () -> {
            replyCount++;
            if (isActive()) {
              listener.observeDonorClock(donorClock);
              continueUnlessFailed(continuation);
            }
          };
      transmitMessage(donor, node, () -> thread.execute(receipt));
    }

    private void importChunk(int chunkIndex, List<Entry> rows, long visibleThrough) {
      if (!storage.getDisk().getPurgeState().acceptsRowsOf(visibleThrough, donorPurgeBound)) {
        failFetch("a purge lies between the donor's rows and the local ones");
        return;
      }
      storage.importRows(rows);
      node.logEvent("imported chunk " + chunkIndex + ", visibleThrough " + visibleThrough);
      if (chunkIndex == importedChunkCount) {
        importedChunkCount++;
        lowestChunkVisibleThrough = Math.min(lowestChunkVisibleThrough, visibleThrough);
      }
      if (importedChunkCount < SNAPSHOT_CHUNK_COUNT) {
        callDonor(this::serveChunk);
        return;
      }
      storage.getDisk().raiseReplayFloor(lowestChunkVisibleThrough);
      sinceClock = Math.max(sinceClock, lowestChunkVisibleThrough);
      importedChunkCount = 0;
      lowestChunkVisibleThrough = Long.MAX_VALUE;
      callDonor(this::serveReplay);
    }

    private void deliverReplay(List<Entry> rows, int deliverySize, long visibleThrough) {
      if (rows.isEmpty()) {
        ended = true;
        node.logEvent(
            "fetch from node " + donor.getIndex() + " complete, visibleThrough " + visibleThrough);
        listener.completeFetch(visibleThrough, donorPurgeBound);
        return;
      }
      int rowCount = Math.min(deliverySize, rows.size());
      Runnable deliverRest =
          () -> deliverReplay(rows.subList(rowCount, rows.size()), deliverySize, visibleThrough);
      listener.deliverRows(
          List.copyOf(rows.subList(0, rowCount)),
          () -> thread.execute(() -> continueUnlessFailed(deliverRest)));
    }

    void callDonor(Consumer<NodeProcess> donorAction) {
      long earlierReplyCount = replyCount;
      Runnable timeoutCheck =
          () -> {
            if (replyCount == earlierReplyCount) {
              failFetch("the donor did not reply in time");
            }
          };
      context.events().scheduleAfter(STEP_TIMEOUT_NANOS, () -> thread.execute(timeoutCheck));
      transmitMessage(
          node,
          donor,
          () -> {
            NodeProcess donorProcess = donor.getProcess();
            if (donorProcess == null) {
              transmitMessage(
                  donor, node, () -> thread.execute(() -> failFetch("connection refused")));
            } else {
              donorProcess.getCatchUpThread().execute(() -> donorAction.accept(donorProcess));
            }
          });
    }

    private void transmitMessage(Node sender, Node receiver, Runnable arrival) {
      if (!isActive()) {
        return;
      }
      if (shard.getNetwork().isConnected(sender.getIndex(), receiver.getIndex())) {
        long delayNanos = shard.getNetwork().drawDelayNanos(sender.getIndex(), receiver.getIndex());
        context.events().scheduleAfter(delayNanos, arrival);
      } else {
        context
            .events()
            .scheduleAfter(RETRANSMIT_NANOS, () -> transmitMessage(sender, receiver, arrival));
      }
    }

    private void continueUnlessFailed(Runnable continuation) {
      if (context.drawBoolean(shard.getScenario().fetchFailureProbability)
          && context.getNowNanos() < shard.getScenario().getFaultsEndNanos()) {
        failFetch("the connection was reset");
      } else if (isActive()) {
        continuation.run();
      }
    }

    private void failFetch(String reason) {
      if (isActive()) {
        ended = true;
        node.logEvent("fetch from node " + donor.getIndex() + " failed: " + reason);
        listener.failFetch(reason);
      }
    }

    private boolean isActive() {
      return !ended && !scheduler.isKilled();
    }
  }
}

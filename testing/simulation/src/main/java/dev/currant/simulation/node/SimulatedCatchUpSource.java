package dev.currant.simulation.node;

import dev.currant.core.spi.CatchUpSource;
import dev.currant.core.spi.Entry;
import dev.currant.protocol.Slots;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.storage.Disk;
import dev.currant.simulation.storage.SimulatedStorage;
import java.util.BitSet;
import java.util.List;

/**
 * Bulk catch-up over a simulated TCP connection, step by step as {@link CatchUpSource} specifies.
 */
final class SimulatedCatchUpSource implements CatchUpSource {
  private static final int SNAPSHOT_CHUNK_COUNT = 3;
  private static final int MAX_DELIVERY_COUNT = 3;

  private final Shard shard;
  private final SimulationContext context;
  private final Node node;
  private final NodeProcess process;
  private final SimulatedStorage storage;

  // An interrupted snapshot resumes in the next fetch, whoever its donor is.
  private int importedChunkCount;
  private long lowestChunkVisibleThrough = Long.MAX_VALUE;

  SimulatedCatchUpSource(Shard shard, Node node, NodeProcess process) {
    this.shard = shard;
    this.context = shard.getContext();
    this.node = node;
    this.process = process;
    this.storage = process.getStorage();
  }

  @Override
  public Fetch startFetch(int donorIndex, long sinceClock, Listener listener) {
    SimulatedFetch fetch = new SimulatedFetch(shard.getNode(donorIndex), sinceClock, listener);
    node.logEvent("fetch from node " + donorIndex + " since " + sinceClock);
    fetch.connection.executeTask(() -> fetch.connection.callDonor(fetch::serveFirstRequest));
    return fetch.connection;
  }

  /** Methods named serve run on the donor; the others run on this node's catch-up thread. */
  private final class SimulatedFetch {
    private final Node donor;
    private final Listener listener;
    private final DonorConnection connection;
    private long sinceClock;
    private long donorPurgeBound;

    SimulatedFetch(Node donor, long sinceClock, Listener listener) {
      this.donor = donor;
      this.sinceClock = sinceClock;
      this.listener = listener;
      this.connection = new DonorConnection(shard, node, process, donor, listener::failFetch);
    }

    void serveFirstRequest(NodeProcess donorProcess) {
      if (donorProcess.getStorage().getDisk().getReplayFloor() > sinceClock
          || sinceClock < storage.getDisk().getPurgeState().readerClock()
          || context.drawBoolean(shard.getScenario().voluntarySnapshotProbability)) {
        serveChunk(donorProcess);
      } else {
        serveReplay(donorProcess);
      }
    }

    private void serveReplay(NodeProcess donorProcess) {
      Disk donorDisk = donorProcess.getStorage().getDisk();
      if (donorDisk.getReplayFloor() > sinceClock) {
        serveReply(
            donorProcess,
            () -> connection.failFetch("the log no longer reaches back to the snapshot"));
        return;
      }
      List<Entry> rows = donorDisk.replayLog(sinceClock);
      long visibleThrough = donorDisk.getVisibleThrough();
      int deliverySize = 1 + rows.size() / (1 + context.random().nextInt(MAX_DELIVERY_COUNT));
      serveReply(donorProcess, () -> deliverReplay(rows, deliverySize, visibleThrough));
    }

    private void serveChunk(NodeProcess donorProcess) {
      int chunkIndex = importedChunkCount;
      BitSet slots = new BitSet();
      slots.set(
          Slots.SLOT_COUNT * chunkIndex / SNAPSHOT_CHUNK_COUNT,
          Slots.SLOT_COUNT * (chunkIndex + 1) / SNAPSHOT_CHUNK_COUNT);
      SnapshotChunk chunk = SnapshotChunk.readChunk(donorProcess, slots);
      List<Entry> controlRows = chunk.manifest().getControlRows();
      Runnable chunkImport = () -> importChunk(chunkIndex, chunk);
      serveReply(
          donorProcess,
          controlRows.isEmpty() ? chunkImport : () -> deliverRows(controlRows, chunkImport));
    }

    private void deliverRows(List<Entry> rows, Runnable continuation) {
      listener.deliverRows(
          rows, () -> connection.executeTask(() -> connection.continueUnlessFailed(continuation)));
    }

    private void serveReply(NodeProcess donorProcess, Runnable continuation) {
      long donorClock = donorProcess.getReplica().getSessionClock();
      donorPurgeBound = donorProcess.getReplica().getPurgeBound();
      connection.sendReply(
          () -> {
            listener.observeDonorClock(donorClock);
            connection.continueUnlessFailed(continuation);
          });
    }

    private void importChunk(int chunkIndex, SnapshotChunk chunk) {
      if (!chunk.tryImportFromPeer(process, connection)) {
        return;
      }
      long visibleThrough = chunk.visibleThrough();
      node.logEvent("imported chunk " + chunkIndex + ", visibleThrough " + visibleThrough);
      if (chunkIndex == importedChunkCount) {
        importedChunkCount++;
        lowestChunkVisibleThrough = Math.min(lowestChunkVisibleThrough, visibleThrough);
      }
      if (importedChunkCount < SNAPSHOT_CHUNK_COUNT) {
        connection.callDonor(this::serveChunk);
        return;
      }
      storage.getDisk().raiseReplayFloor(lowestChunkVisibleThrough);
      sinceClock = Math.max(sinceClock, lowestChunkVisibleThrough);
      importedChunkCount = 0;
      lowestChunkVisibleThrough = Long.MAX_VALUE;
      connection.callDonor(this::serveReplay);
    }

    private void deliverReplay(List<Entry> rows, int deliverySize, long visibleThrough) {
      if (rows.isEmpty()) {
        connection.closeConnection();
        node.logEvent(
            "fetch from node " + donor.getIndex() + " complete, visibleThrough " + visibleThrough);
        listener.completeFetch(visibleThrough, donorPurgeBound);
        return;
      }
      int rowCount = Math.min(deliverySize, rows.size());
      Runnable deliverRest =
          () -> deliverReplay(rows.subList(rowCount, rows.size()), deliverySize, visibleThrough);
      deliverRows(List.copyOf(rows.subList(0, rowCount)), deliverRest);
    }
  }
}

package dev.currant.simulation.node;

import dev.currant.core.api.Replica;
import dev.currant.core.api.ReplicaState;
import dev.currant.core.move.MoveTransport;
import dev.currant.core.move.SlotManifest;
import dev.currant.core.move.SlotMove;
import dev.currant.core.spi.CatchUpSource;
import dev.currant.core.spi.Entry;
import dev.currant.protocol.Slots;
import dev.currant.simulation.runtime.Durations;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.storage.Disk;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/** The messages and fetches of moves, step by step as {@link MoveTransport} specifies. */
final class SimulatedMoveTransport implements MoveTransport {
  private static final int SLOTS_PER_CHUNK = Slots.SLOT_COUNT / 2;
  private static final double LOST_MESSAGE_PROBABILITY = 0.02;
  private static final double LATE_MESSAGE_PROBABILITY = 0.01;

  private final Shard shard;
  private final SimulationContext context;
  private final Node node;
  private final NodeProcess process;

  SimulatedMoveTransport(Shard shard, Node node, NodeProcess process) {
    this.shard = shard;
    this.context = shard.getContext();
    this.node = node;
    this.process = process;
  }

  @Override
  public void sendMessage(int shardIndex, int voterIndex, byte[] message) {
    process.getScheduler().passPreemptionPoint();
    if (!shard.getNetwork().isConnected(node.getIndex(), voterIndex)
        || context.drawBoolean(LOST_MESSAGE_PROBABILITY)) {
      return;
    }
    long delayNanos = shard.getNetwork().drawDelayNanos(node.getIndex(), voterIndex);
    long lateNanos =
        context.drawBoolean(LATE_MESSAGE_PROBABILITY) ? context.drawUpTo(3 * Durations.SECOND) : 0;
    Runnable delivery =
        () -> {
          NodeProcess receiver = getVoter(shardIndex, voterIndex).getProcess();
          if (receiver != null) {
            receiver
                .getCatchUpThread()
                .execute(() -> receiver.getReplica().receiveMoveMessage(message));
          }
        };
    context.events().scheduleAfter(delayNanos + lateNanos, delivery);
  }

  @Override
  public CatchUpSource.Fetch fetchSnapshot(
      SlotMove move, int lossSequence, BitSet slots, int donorIndex, Listener listener) {
    Transfer transfer = new Transfer(getVoter(move.sourceShard(), donorIndex), listener);
    return transfer.startTransfer(donor -> transfer.serveChunk(donor, move, lossSequence, slots));
  }

  @Override
  public CatchUpSource.Fetch fetchChanges(
      SlotMove move, int lossSequence, long sinceClock, int donorIndex, Listener listener) {
    Transfer transfer = new Transfer(getVoter(move.sourceShard(), donorIndex), listener);
    return transfer.startTransfer(
        donor -> transfer.serveChanges(donor, move, lossSequence, sinceClock));
  }

  @Override
  public CatchUpSource.Fetch fetchPeerCopy(BitSet slots, int donorIndex, Listener listener) {
    Transfer transfer = new Transfer(shard.getNode(donorIndex), listener);
    return transfer.startTransfer(donor -> transfer.servePeerCopy(donor, slots));
  }

  private Node getVoter(int shardIndex, int voterIndex) {
    return shard.getCluster().getShard(shardIndex).getNode(voterIndex);
  }

  /** Methods named serve run on the donor. */
  private final class Transfer {
    private final DonorConnection connection;
    private final Listener listener;

    Transfer(Node donor, Listener listener) {
      this.connection = new DonorConnection(shard, node, process, donor, listener::failFetch);
      this.listener = listener;
    }

    CatchUpSource.Fetch startTransfer(Consumer<NodeProcess> donorAction) {
      connection.executeTask(() -> connection.callDonor(donorAction));
      return connection;
    }

    void serveChunk(NodeProcess donor, SlotMove move, int lossSequence, BitSet slots) {
      if (refuseUnlessDonor(donor, move, lossSequence)) {
        return;
      }
      BitSet chunkSlots = slots.get(0, slots.nextSetBit(0) + SLOTS_PER_CHUNK);
      BitSet remainingSlots = (BitSet) slots.clone();
      remainingSlots.andNot(chunkSlots);
      SnapshotChunk chunk = SnapshotChunk.readChunk(donor, chunkSlots);
      sendReply(
          () -> {
            if (chunk.tryImport(
                process, SlotManifest.describeSource(move, lossSequence), connection)) {
              listener.recordImport(chunkSlots, chunk.visibleThrough());
              if (remainingSlots.isEmpty()) {
                completeFetch();
              } else {
                connection.callDonor(
                    nextDonor -> serveChunk(nextDonor, move, lossSequence, remainingSlots));
              }
            }
          });
    }

    void servePeerCopy(NodeProcess donor, BitSet slots) {
      SnapshotChunk chunk = SnapshotChunk.readChunk(donor, slots);
      sendReply(
          () -> {
            if (chunk.tryImportFromPeer(process, connection)) {
              listener.recordPeerManifest(chunk.manifest());
              completeFetch();
            }
          });
    }

    void serveChanges(NodeProcess donor, SlotMove move, int lossSequence, long sinceClock) {
      if (refuseUnlessDonor(donor, move, lossSequence)) {
        return;
      }
      donor.getStorage().pinLogFor(DonorConnection.STEP_TIMEOUT_NANOS);
      Disk disk = donor.getStorage().getDisk();
      if (disk.getReplayFloor() > sinceClock) {
        sendReply(
            () -> {
              listener.recordMissingLog();
              completeFetch();
            });
        return;
      }
      int finalAttempt = donor.getReplica().getSlotAccess().getFinalAttempt(move.epoch());
      long purgeBound = donor.getReplica().getPurgeBound();
      long visibleThrough = disk.getVisibleThrough();
      List<Entry> rows = disk.replayLog(sinceClock);
      rows.removeIf(row -> !row.hasRowIn(move.slots()) || row.getVersion() <= purgeBound);
      Runnable finish =
          () -> {
            listener.recordChanges(visibleThrough, finalAttempt);
            completeFetch();
          };
      sendReply(() -> listener.deliverRows(rows, () -> connection.executeTask(finish)));
    }

    private boolean refuseUnlessDonor(NodeProcess donor, SlotMove move, int lossSequence) {
      Replica replica = donor.getReplica();
      if (replica.getState() != ReplicaState.SERVING
          || !replica.getSlotAccess().canDonate(move.epoch())) {
        sendReply(() -> connection.failFetch("it cannot send the rows of the move now"));
        return true;
      }
      int donorSequence = replica.getSlotAccess().getLossSequence();
      if (donorSequence != lossSequence) {
        sendReply(
            () -> {
              connection.closeConnection();
              listener.reportLossSequence(donorSequence);
            });
      }
      return donorSequence != lossSequence;
    }

    private void sendReply(Runnable continuation) {
      connection.sendReply(() -> connection.continueUnlessFailed(continuation));
    }

    private void completeFetch() {
      connection.closeConnection();
      listener.completeFetch();
    }
  }
}

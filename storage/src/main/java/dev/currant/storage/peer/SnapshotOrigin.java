package dev.currant.storage.peer;

import dev.currant.core.move.SlotCopies;
import dev.currant.core.move.SlotManifest;
import dev.currant.core.move.SlotMove;
import dev.currant.core.spi.Entry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Where a snapshot comes from, and so which of its slots this disk takes. Thread-safe. */
final class SnapshotOrigin {
  /** Returns once the replica has installed a peer's control rows. */
  interface ControlRowInstaller {
    void installRows(List<Entry> rows) throws IOException;
  }

  /** The epoch in a request for a snapshot of a peer. */
  static final int OWN_SHARD = 0;

  private final SlotCopies copies;
  private final int moveEpoch;
  private final int lossSequence;
  private final ControlRowInstaller installer;
  private @Nullable SlotManifest donorManifest;

  /** Describes a snapshot of a voter of this shard. */
  SnapshotOrigin(SlotCopies copies, ControlRowInstaller installer) {
    this.copies = copies;
    this.moveEpoch = OWN_SHARD;
    this.lossSequence = 0;
    this.installer = installer;
  }

  /** Describes a snapshot of the source of {@code move}. */
  SnapshotOrigin(SlotCopies copies, SlotMove move, int lossSequence) {
    this.copies = copies;
    this.moveEpoch = move.epoch();
    this.lossSequence = lossSequence;
    this.installer = _ -> {};
    this.donorManifest = SlotManifest.describeSource(move, lossSequence);
  }

  int getLossSequence() {
    return lossSequence;
  }

  int getMoveEpoch() {
    return moveEpoch;
  }

  /** Takes the manifest at the start of a range, and returns the slots whose rows to keep. */
  synchronized BitSet acceptManifest(ByteBuffer encoded) throws IOException {
    if (donorManifest == null) {
      SlotManifest received = SlotManifest.decodeFrom(encoded);
      installer.installRows(received.getControlRows());
      donorManifest = received;
    } else if (moveEpoch == OWN_SHARD
        && !encoded.equals(ByteBuffer.wrap(donorManifest.encodeManifest()))) {
      throw new IOException("a move took a step during the snapshot");
    }
    return copies.getManifest().selectAcceptedSlots(donorManifest);
  }

  /** Runs {@code rowImport}, which adds all of the donor's rows of {@code acceptedSlots}. */
  void importRows(BitSet acceptedSlots, SlotCopies.Import rowImport) throws IOException {
    copies.importRows(getDonorManifest(), acceptedSlots, rowImport);
  }

  /** Call this after {@link #acceptManifest}. */
  synchronized SlotManifest getDonorManifest() {
    return Objects.requireNonNull(donorManifest);
  }
}

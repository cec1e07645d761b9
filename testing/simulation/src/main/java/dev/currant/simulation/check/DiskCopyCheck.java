package dev.currant.simulation.check;

import dev.currant.core.move.SlotMove;
import dev.currant.protocol.Versions;
import dev.currant.simulation.node.Node;
import dev.currant.simulation.node.Shard;
import dev.currant.simulation.storage.Disk;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks durability directly on the disks. A version that a client was told about must be on W
 * voters' disks in the shard that owns its key, less one for each node that lost its disk and has
 * not caught up yet. A destination's final copy that was lost with its disk counts as lost until
 * the release, since the source's W disks are checked until then.
 */
public final class DiskCopyCheck {
  private final Shard shard;
  private final long[] exposedVersions;
  private final Map<Node, Disk> disksByNode = new HashMap<>();
  private final Set<Node> nodesWithLostCopy = new HashSet<>();
  private @Nullable SlotMove unreleasedMove;
  private boolean isReleaseUnchecked;
  private int previousLostDiskCount;

  public DiskCopyCheck(Shard shard) {
    this.shard = shard;
    this.exposedVersions = new long[shard.getScenario().getTotalKeyCount()];
  }

  /** Checks a version at the moment at which a node acknowledges it or returns it from a read. */
  public void checkExposedVersion(int keyIndex, long version, boolean isAcknowledgement) {
    if (Versions.isPurgeBound(version)) {
      checkCopyCount(keyIndex, version, "read as the purge bound");
    } else if (isAcknowledgement || version > exposedVersions[keyIndex]) {
      checkCopyCount(keyIndex, version, isAcknowledgement ? "acknowledged" : "read");
      exposedVersions[keyIndex] = Math.max(exposedVersions[keyIndex], version);
    }
  }

  /**
   * Checks every key again if a node has caught up or a source has released since the last call.
   */
  public void checkAfterCatchUp() {
    int lostDiskCount =
        shard.getCluster().getShards().stream().mapToInt(Shard::countLostDisks).sum();
    recordLostCopies();
    if (lostDiskCount < previousLostDiskCount || isReleaseUnchecked) {
      isReleaseUnchecked = false;
      checkAllKeys();
    }
    previousLostDiskCount = lostDiskCount;
  }

  public void checkAllKeys() {
    for (int keyIndex = 0; keyIndex < exposedVersions.length; keyIndex++) {
      checkCopyCount(keyIndex, exposedVersions[keyIndex], "exposed earlier");
    }
  }

  /** Returns the highest version of the key that a node has acknowledged or returned. */
  public long getExposedVersion(int keyIndex) {
    return exposedVersions[keyIndex];
  }

  private void recordLostCopies() {
    SlotMove move = shard.getCluster().findUnreleasedMove();
    if (unreleasedMove != null && !unreleasedMove.equals(move)) {
      nodesWithLostCopy.clear();
      disksByNode.clear();
      isReleaseUnchecked = true;
    }
    unreleasedMove = move;
    if (move != null) {
      for (Node node : shard.getCluster().getShard(move.destinationShard()).getVoters()) {
        Disk previous = disksByNode.put(node, node.getDisk());
        if (previous != null
            && !previous.equals(node.getDisk())
            && previous.getManifest().getCompleteAttempt(move) > 0) {
          nodesWithLostCopy.add(node);
        }
      }
    }
  }

  private void checkCopyCount(int keyIndex, long version, String exposure) {
    recordLostCopies();
    List<Shard> holders = shard.getCluster().listHolders(keyIndex);
    Shard owner = shard.getCluster().getOwner(keyIndex);
    for (Shard holder : holders) {
      // Until the release, the source's disks keep the purge bound for the destination.
      long sourceBound =
          holders.size() == 1 || holder.equals(owner)
              ? 0
              : owner.getVoters().stream()
                  .mapToLong(node -> getPurgeBound(node.getDisk(), keyIndex))
                  .max()
                  .orElseThrow();
      checkHolder(holder, keyIndex, version, sourceBound, exposure);
    }
  }

  private long getPurgeBound(Disk disk, int keyIndex) {
    return Math.max(
        disk.getPurgeState().bound(),
        disk.getInheritedPurgeBound(shard.getKeySpace().getSlot(keyIndex)));
  }

  private void checkHolder(
      Shard holder, int keyIndex, long version, long sourceBound, String exposure) {
    int holderMask = 0;
    int lostMask = 0;
    for (Node node : holder.getVoters()) {
      holderMask |=
          holdsVersion(node.getDisk(), keyIndex, version, sourceBound) ? 1 << node.getIndex() : 0;
      lostMask |= node.hasLostDisk() || nodesWithLostCopy.contains(node) ? 1 << node.getIndex() : 0;
    }
    if (Integer.bitCount(holderMask | lostMask) < shard.getScenario().writeQuorum) {
      throw new Violation(
          "DISK_COPIES",
          "version %d of key %d was %s, but in shard %d the disks that hold it are %s and the lost ones are %s"
              .formatted(
                  version,
                  keyIndex,
                  exposure,
                  holder.getIndex(),
                  formatMask(holderMask),
                  formatMask(lostMask)));
    }
  }

  /** A purge bound stands for a missing row only if it covers a delete from {@code version} on. */
  private boolean holdsVersion(Disk disk, int keyIndex, long version, long sourceBound) {
    boolean isPurgeBound = Versions.isPurgeBound(version);
    if (!isPurgeBound && disk.holdsVersion(keyIndex, version)) {
      return true;
    }
    long bound = Math.max(sourceBound, getPurgeBound(disk, keyIndex));
    return isPurgeBound
        ? bound >= version
        : !disk.hasRow(keyIndex)
            && shard.getCluster().getCommittedDeletes().findHighestVersion(keyIndex, bound)
                >= version;
  }

  private static String formatMask(int nodeMask) {
    return BitSet.valueOf(new long[] {nodeMask}).toString();
  }
}

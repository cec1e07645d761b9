package dev.currant.simulation.check;

import dev.currant.core.spi.Entry;
import dev.currant.simulation.node.Cluster;
import dev.currant.simulation.node.Node;
import dev.currant.simulation.node.NodeProcess;
import dev.currant.simulation.node.Shard;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Compares the visible rows of all replicas, without a read that could repair them. */
public final class ConvergenceCheck {
  private ConvergenceCheck() {}

  /** Describes the first key that differs or is behind an exposed version, if there is one. */
  public static Optional<String> findDivergence(Shard shard, DiskCopyCheck diskCopyCheck) {
    for (int keyIndex = 0; keyIndex < shard.getScenario().getTotalKeyCount(); keyIndex++) {
      Shard owner = shard.getCluster().getOwner(keyIndex);
      Entry firstRow = getVisibleRow(owner.getNode(0), keyIndex);
      long expectedVersion =
          Math.max(getVersion(firstRow), diskCopyCheck.getExposedVersion(keyIndex));
      for (Node node : owner.getNodes()) {
        Entry row = getVisibleRow(node, keyIndex);
        if (getVersion(row) != expectedVersion
            || !Arrays.equals(getValue(row), getValue(firstRow))) {
          return Optional.of(
              "node %d has version %d of key %d, which differs from the row of version %d"
                  .formatted(node.getIndex(), getVersion(row), keyIndex, expectedVersion));
        }
      }
    }
    return Optional.empty();
  }

  /** Names a node that still holds a row of another shard's slot. */
  public static Optional<String> findLeftoverRow(Cluster cluster) {
    for (int keyIndex = 0;
        keyIndex < cluster.getShard(0).getScenario().getTotalKeyCount();
        keyIndex++) {
      List<Node> owners = cluster.getOwner(keyIndex).getNodes();
      for (Node node : cluster.listNodes()) {
        NodeProcess process = node.getProcess();
        if (!owners.contains(node)
            && process != null
            && process.getStorage().getRowStore().getVisibleRows().getRow(keyIndex) != null) {
          return Optional.of(node + " still holds key " + keyIndex + ", which has moved");
        }
      }
    }
    return Optional.empty();
  }

  /** Names a node that still holds a row with a deadline, which the sweeper must delete. */
  public static Optional<String> findRowWithDeadline(Cluster cluster) {
    for (Node node : cluster.listNodes()) {
      NodeProcess process = node.getProcess();
      if (process != null
          && !process.getStorage().getRowStore().getVisibleRows().listDeadlines().isEmpty()) {
        return Optional.of(node + " still holds a row with a deadline");
      }
    }
    return Optional.empty();
  }

  /** Names a node that still holds a tombstone, if the scenario purges them. */
  public static Optional<String> findTombstone(Shard shard) {
    for (Node node : shard.getCluster().listNodes()) {
      NodeProcess process = node.getProcess();
      if (shard.getScenario().purgesTombstones()
          && (process == null
              || process.getStorage().getRowStore().getVisibleRows().findOldestTombstoneAbove(0)
                  != Long.MAX_VALUE)) {
        return Optional.of(node + " has not purged every tombstone");
      }
    }
    return Optional.empty();
  }

  /** A key without a value has at least the purge bound as its version. */
  private static @Nullable Entry getVisibleRow(Node node, int keyIndex) {
    NodeProcess process = node.getProcess();
    if (process == null) {
      return null;
    }
    Entry row = process.getStorage().getRowStore().getVisibleRows().getRow(keyIndex);
    long bound = process.getReplica().getPurgeBound();
    return getValue(row) == null && getVersion(row) < bound
        ? new Entry(new byte[0], null, bound)
        : row;
  }

  private static long getVersion(@Nullable Entry row) {
    return row == null ? 0 : row.getVersion();
  }

  private static byte @Nullable [] getValue(@Nullable Entry row) {
    return row == null ? null : row.getValue();
  }
}

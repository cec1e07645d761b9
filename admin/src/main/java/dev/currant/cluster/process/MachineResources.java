package dev.currant.cluster.process;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The cores and memory of a machine, or of one process's share of it. */
public record MachineResources(int coreCount, long memoryMb) {
  private static final int MAX_SMALL_CLUSTER_NODE_COUNT = 15;
  private static final int MAX_CACHE_MB = 128 << 10;

  /** Returns what this process may use, within its CPU affinity and container limits. */
  public static MachineResources detectResources() {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return new MachineResources(Runtime.getRuntime().availableProcessors(), memoryBytes >> 20);
  }

  /**
   * Returns the share of each of {@code nodeCount} local nodes. Half of the machine is left to the
   * clients, the emulator and the page cache.
   */
  public MachineResources computeNodeShare(int nodeCount) {
    return new MachineResources(Math.max(1, coreCount / 2 / nodeCount), memoryMb / 2 / nodeCount);
  }

  /**
   * Returns whether {@code nodeCount} local nodes have less than a core each. A small cluster never
   * counts, so that its timing does not depend on the machine.
   */
  public boolean isOversubscribed(int nodeCount) {
    return nodeCount > Math.max(coreCount, MAX_SMALL_CLUSTER_NODE_COUNT);
  }

  /** Returns the Java heap of a node that has these resources. */
  public int computeHeapMb() {
    return Math.clamp(memoryMb / 4, 512, 4096);
  }

  /** Returns the row cache of a local node that has these resources. */
  public int computeCacheMb() {
    return Math.clamp(memoryMb / 2, 64, MAX_CACHE_MB);
  }
}

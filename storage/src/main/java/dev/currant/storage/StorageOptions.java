package dev.currant.storage;

import com.sun.management.OperatingSystemMXBean;
import dev.currant.storage.cache.RowCache;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The storage settings of one node.
 *
 * @param markerDirectory holds the proof that the data directory is not an old copy; it must never
 *     be copied or restored, and a node must always use the same one
 * @param cacheBytes the most memory that the row cache uses
 * @param logRetentionBytes the most log to keep
 * @param logRetentionNanos for how long the log is kept within that size, for readers of changes
 * @param hugePages whether to ask the kernel for transparent huge pages for the row cache
 * @param cacheCompression whether the row cache compresses values
 * @param directIo whether the row files bypass the page cache
 * @param repairRowsPerSecond the pace of the comparison with peers; 0 turns it off
 */
public record StorageOptions(
    Path dataDirectory,
    Path markerDirectory,
    long cacheBytes,
    long logRetentionBytes,
    long logRetentionNanos,
    boolean hugePages,
    boolean cacheCompression,
    boolean directIo,
    int repairRowsPerSecond) {
  public static final long DEFAULT_LOG_RETENTION_BYTES = 16L << 30;
  public static final int DEFAULT_REPAIR_ROWS_PER_SECOND = 10_000;

  private static final long MIN_LOG_RETENTION_BYTES = 1L << 20;

  public StorageOptions {
    requireRange("cache_bytes", cacheBytes, RowCache.MIN_SIZE_BYTES, RowCache.MAX_SIZE_BYTES);
    requireRange("log_retention_bytes", logRetentionBytes, MIN_LOG_RETENTION_BYTES, 1L << 40);
    requireRange("repair_rows_per_second", repairRowsPerSecond, 0, Integer.MAX_VALUE);
    if (markerDirectory
        .toAbsolutePath()
        .normalize()
        .startsWith(dataDirectory.toAbsolutePath().normalize())) {
      throw new IllegalArgumentException(
          "marker_directory " + markerDirectory + " must be outside data_directory");
    }
  }

  /** Does not depend on the environment, so that every way of starting a node finds its marker. */
  public static Path getDefaultMarkerDirectory() {
    Path sharedMemory = Path.of("/dev/shm");
    Path parent = Files.isWritable(sharedMemory) ? sharedMemory : Path.of("/tmp");
    return parent.resolve("currant-" + System.getProperty("user.name"));
  }

  /**
   * Returns the memory that the Java heap and 1 GiB for RocksDB and the system leave, less a margin
   * for the page cache: 1 GiB, within 10 to 20% of that remainder. A cached row costs far less CPU
   * than one in the page cache; see journal/scale.md.
   */
  public static long getDefaultCacheBytes() {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return computeDefaultCacheBytes(memoryBytes, Runtime.getRuntime().maxMemory());
  }

  static long computeDefaultCacheBytes(long memoryBytes, long heapBytes) {
    long freeBytes = Math.max(0, memoryBytes - heapBytes - (1L << 30));
    long marginBytes = Math.clamp(1L << 30, freeBytes / 10, freeBytes / 5);
    return Math.clamp(freeBytes - marginBytes, 64L << 20, RowCache.MAX_SIZE_BYTES);
  }

  private static void requireRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          name + " must be from " + minimum + " to " + maximum + ", but is " + value);
    }
  }
}

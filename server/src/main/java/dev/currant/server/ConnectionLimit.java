package dev.currant.server;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.Setting;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fits {@code max_connections} into the process's limit on file descriptors. */
final class ConnectionLimit {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionLimit.class);

  /** For the JVM, the peers, the log and RocksDB, which keeps every table file open. */
  static final int MIN_RESERVED_COUNT = 512;

  /** An epoll instance, an eventfd, a timerfd and an io_uring. */
  private static final long DESCRIPTORS_PER_IO_THREAD = 4;

  private ConnectionLimit() {}

  static int computeLimit(NodeConfig config) throws IOException {
    long descriptorLimit =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount();
    int forwardingLinkCount = config.getTopology().nodes().size();
    long reservedCount =
        Math.max(MIN_RESERVED_COUNT, descriptorLimit / 4)
            + forwardingLinkCount
            + DESCRIPTORS_PER_IO_THREAD * config.getIoThreadCount();
    long availableCount = descriptorLimit - reservedCount;
    int configuredCount = config.getSettings().getInteger(Setting.MAX_CONNECTIONS);
    if (availableCount >= configuredCount) {
      return configuredCount;
    }
    String cause =
        "the limit on open files is %d, of which the node reserves %d; raise it with ulimit -n or LimitNOFILE"
            .formatted(descriptorLimit, reservedCount);
    if (availableCount <= 0) {
      throw new IOException(cause);
    }
    LOG.warn(
        "max_connections is reduced from {} to {}: {}", configuredCount, availableCount, cause);
    return (int) availableCount;
  }
}

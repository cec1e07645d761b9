package dev.currant.server.config;

import com.sun.management.OperatingSystemMXBean;
import dev.currant.core.api.AckHold;
import dev.currant.core.api.ReplicaConfig;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.UUID;

/** A node's settings, checked against its topology, with every {@code auto} resolved. Immutable. */
public final class NodeConfig {
  private static final int MAX_AUTO_IO_THREADS = 16;
  private static final int MAX_AUTO_CLIENT_MEMORY_MB = 1024;

  private final NodeSettings settings;
  private final Topology topology;
  private final Topology.Node node;
  private final ReplicaConfig replicaConfig;

  /** Throws {@link ConfigException} if {@code settings} do not fit {@code topology}. */
  public NodeConfig(NodeSettings settings, Topology topology) {
    this.settings = settings;
    this.topology = topology;
    this.node = topology.getNode(settings.getText(Setting.NODE_ID));
    this.replicaConfig = buildReplicaConfig();
  }

  /** Reads a settings file and the topology file that it names. */
  public static NodeConfig readConfig(Path settingsFile) {
    NodeSettings settings = NodeSettings.readSettings(settingsFile);
    return new NodeConfig(
        settings, TopologyFile.readTopology(settings.getPath(Setting.TOPOLOGY_FILE)));
  }

  public NodeSettings getSettings() {
    return settings;
  }

  public Topology getTopology() {
    return topology;
  }

  /** Returns this node's entry in the topology. */
  public Topology.Node getNode() {
    return node;
  }

  public ReplicaConfig getReplicaConfig() {
    return replicaConfig;
  }

  public int getIoThreadCount() {
    int coreCount = Runtime.getRuntime().availableProcessors();
    return settings.getInteger(
        Setting.IO_THREADS, Math.clamp(coreCount - 1L, 1, MAX_AUTO_IO_THREADS));
  }

  public long getCacheSizeBytes() {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return (long) settings.getInteger(Setting.CACHE_SIZE_MB, (int) ((memoryBytes / 4) >> 20)) << 20;
  }

  public long getClientMemoryBytes() {
    long heapQuarterMb = (Runtime.getRuntime().maxMemory() / 4) >> 20;
    int autoMb = (int) Math.min(heapQuarterMb, MAX_AUTO_CLIENT_MEMORY_MB);
    return (long) settings.getInteger(Setting.CLIENT_MEMORY_MB, autoMb) << 20;
  }

  private ReplicaConfig buildReplicaConfig() {
    int regionCount = topology.regions().size();
    int replicaCount = settings.getInteger(Setting.REPLICA_COUNT, regionCount);
    if (replicaCount != regionCount) {
      throw new ConfigException(
          "replica_count is %d; it must be %d, the number of regions in the topology"
              .formatted(replicaCount, regionCount));
    }
    int writeQuorum = settings.getInteger(Setting.WRITE_QUORUM, replicaCount / 2 + 1);
    try {
      return new ReplicaConfig(
          topology.regions().indexOf(node.region()),
          replicaCount,
          writeQuorum,
          topology.shards().size(),
          computeShardFingerprint(writeQuorum),
          AckHold.valueOf(settings.getText(Setting.ACK_HOLD).toUpperCase(Locale.ROOT)),
          settings.getNanos(Setting.CLOCK_ERROR_MS),
          settings.getNanos(Setting.HEARTBEAT_MS),
          settings.getNanos(Setting.HOLD_MARGIN_MS),
          settings.getNanos(Setting.MAX_HOLD_MS),
          settings.getNanos(Setting.MAX_ESTIMATE_GAP_MS),
          settings.getInteger(Setting.STREAM_BUFFER_MB) << 20);
    } catch (IllegalArgumentException exception) {
      throw new ConfigException(String.valueOf(exception.getMessage()), exception);
    }
  }

  /** Covers all that the replicas of a shard must agree on, and no address. */
  private long computeShardFingerprint(int writeQuorum) {
    String identity =
        List.of(topology.clusterId(), topology.regions(), node.shard(), writeQuorum).toString();
    byte[] identityBytes = identity.getBytes(StandardCharsets.UTF_8);
    int[] slotTable = topology.buildSlotTable();
    ByteBuffer input = ByteBuffer.allocate(identityBytes.length + Integer.BYTES * slotTable.length);
    input.put(identityBytes).asIntBuffer().put(slotTable);
    UUID digest = UUID.nameUUIDFromBytes(input.array());
    return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
  }
}

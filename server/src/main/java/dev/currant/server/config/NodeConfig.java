package dev.currant.server.config;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.IdlePolicy;
import dev.currant.core.api.PurgePolicy;
import dev.currant.core.api.ReadFanOut;
import dev.currant.core.api.ReplicaConfig;
import dev.currant.storage.NodeIdentity;
import dev.currant.storage.StorageOptions;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A node's settings, checked against its topology, with every {@code auto} resolved. Immutable. */
public final class NodeConfig {
  /** Set by the launcher, whose JVM options make a node see at least two processors. */
  public static final String SINGLE_CORE_PROPERTY = "currant.singleCore";

  /** See journal/thousand-nodes.md. */
  private static final long SINGLE_CORE_HEARTBEAT_NANOS = 8_000_000;

  private static final int MAX_AUTO_IO_THREADS = 16;
  private static final int MIN_CLIENT_MEMORY_MB = 64;
  private static final int MAX_AUTO_CLIENT_MEMORY_MB = 1024;

  private final NodeSettings settings;
  private final Topology topology;
  private final Topology.Node node;
  private final ReplicaConfig replicaConfig;
  private final StorageOptions storageOptions;

  /** Throws {@link ConfigException} if {@code settings} do not fit {@code topology}. */
  public NodeConfig(NodeSettings settings, Topology topology) {
    this.settings = settings;
    this.topology = topology;
    this.node = topology.getNode(settings.getText(Setting.NODE_ID));
    try {
      this.replicaConfig = buildReplicaConfig();
      this.storageOptions = buildStorageOptions();
    } catch (IllegalArgumentException exception) {
      throw new ConfigException(String.valueOf(exception.getMessage()), exception);
    }
  }

  /** Reads a settings file and the topology file that it names. */
  public static NodeConfig readConfig(Path settingsFile) {
    return readConfig(NodeSettings.readSettings(settingsFile));
  }

  /** Reads the topology file that {@code settings} name. */
  public static NodeConfig readConfig(NodeSettings settings) {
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

  public StorageOptions getStorageOptions() {
    return storageOptions;
  }

  /** A read replica's directory holds no votes, so its hash differs from every voter's. */
  public NodeIdentity getNodeIdentity() {
    List<Object> identity = new ArrayList<>(List.of(topology.regions(), node.shard()));
    if (node.isReadReplica()) {
      identity.add("read replica");
    }
    return new NodeIdentity(
        topology.clusterId(),
        node.id(),
        replicaConfig.replicaCount(),
        replicaConfig.writeQuorum(),
        computeHash(identity, node.shard()));
  }

  /** Identifies any shard in TCP frames. It omits W, in which the shards of a move may differ. */
  public long computeTransferFingerprint(int shardIndex) {
    return computeHash(List.of(topology.clusterId(), topology.regions(), shardIndex), shardIndex);
  }

  public InetSocketAddress getClientListenAddress() {
    return createListenAddress(Setting.LISTEN_HOST, node.getAddress(node.region()).port());
  }

  public InetSocketAddress getPeerListenAddress() {
    return createListenAddress(Setting.LISTEN_HOST, node.getPeerAddress(node.region()).port());
  }

  /** Returns null if the HTTP endpoint is disabled. */
  public @Nullable InetSocketAddress findMetricsAddress() {
    return settings.isNone(Setting.METRICS_PORT)
        ? null
        : createListenAddress(Setting.METRICS_HOST, settings.getInteger(Setting.METRICS_PORT));
  }

  public long getClientMemoryBytes() {
    long heapQuarterMb = (Runtime.getRuntime().maxMemory() / 4) >> 20;
    int autoMb = Math.clamp(heapQuarterMb, MIN_CLIENT_MEMORY_MB, MAX_AUTO_CLIENT_MEMORY_MB);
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

    return new ReplicaConfig(
        topology.getMemberId(node),
        !topology.hasVoters(node.region()),
        replicaCount,
        getWriteQuorum(),
        topology.countAnsweringNodes(),
        computeHash(
            List.of(topology.clusterId(), topology.regions(), node.shard(), getWriteQuorum()),
            node.shard()),
        AckHold.valueOf(settings.getText(Setting.ACK_HOLD).toUpperCase(Locale.ROOT)),
        ReadFanOut.valueOf(settings.getText(Setting.READ_FAN_OUT).toUpperCase(Locale.ROOT)),
        settings.getNanos(Setting.CLOCK_ERROR_MS),
        getHeartbeatNanos(),
        new IdlePolicy(
            IdlePolicy.DEFAULT.delayNanos(), settings.getNanos(Setting.IDLE_HEARTBEAT_MS)),
        settings.getNanos(Setting.HOLD_MARGIN_MS),
        settings.getNanos(Setting.BUSY_HOLD_MARGIN_MS),
        ReplicaConfig.DEFAULT_BUSY_READS_PER_SECOND,
        settings.getNanos(Setting.MAX_HOLD_MS),
        settings.getNanos(Setting.MAX_ESTIMATE_GAP_MS),
        settings.getInteger(Setting.STREAM_BUFFER_MB) << 20,
        new PurgePolicy(settings.getBoolean(Setting.PURGE_TOMBSTONES), getRetentionNanos()));
  }

  private long getRetentionNanos() {
    return TimeUnit.SECONDS.toNanos(settings.getInteger(Setting.TOMBSTONE_RETENTION_S));
  }

  private int getWriteQuorum() {
    return settings.getInteger(Setting.WRITE_QUORUM, topology.regions().size() / 2 + 1);
  }

  private long getHeartbeatNanos() {
    if (!settings.isAuto(Setting.HEARTBEAT_MS)) {
      return settings.getNanos(Setting.HEARTBEAT_MS);
    }
    return Boolean.getBoolean(SINGLE_CORE_PROPERTY)
        ? SINGLE_CORE_HEARTBEAT_NANOS
        : ReplicaConfig.DEFAULT_HEARTBEAT_NANOS;
  }

  private StorageOptions buildStorageOptions() {
    int autoCacheMb = (int) (StorageOptions.getDefaultCacheBytes() >> 20);
    return new StorageOptions(
        settings.getPath(Setting.DATA_DIRECTORY),
        settings.isAuto(Setting.MARKER_DIRECTORY)
            ? StorageOptions.getDefaultMarkerDirectory()
            : settings.getPath(Setting.MARKER_DIRECTORY),
        (long) settings.getInteger(Setting.CACHE_SIZE_MB, autoCacheMb) << 20,
        (long) settings.getInteger(Setting.LOG_RETENTION_MB) << 20,
        getRetentionNanos(),
        settings.getBoolean(Setting.HUGE_PAGES),
        settings.getBoolean(Setting.CACHE_COMPRESSION),
        settings.getBoolean(Setting.DIRECT_IO),
        settings.getInteger(Setting.REPAIR_ROWS_PER_SECOND));
  }

  private InetSocketAddress createListenAddress(Setting hostSetting, int port) {
    String host = settings.getText(hostSetting);
    InetSocketAddress address = new InetSocketAddress(host, port);
    if (address.isUnresolved()) {
      String message = "%s is '%s', which does not resolve".formatted(hostSetting.getName(), host);
      throw new UncheckedIOException(message, new UnknownHostException(message));
    }
    return address;
  }

  /**
   * Hashes {@code identity} with what never changes for a shard: the step that added it, and the
   * slot map with which the cluster was created. A slot map that was edited by hand alters that
   * one.
   */
  private long computeHash(List<Object> identity, int shardIndex) {
    int addedStep = topology.shards().get(shardIndex).addedStep();
    byte[] identityBytes =
        (identity + (addedStep == 0 ? "" : " " + addedStep)).getBytes(StandardCharsets.UTF_8);
    int[] slotTable = new SlotMap(topology).getInitialOwners();
    ByteBuffer input = ByteBuffer.allocate(identityBytes.length + Integer.BYTES * slotTable.length);
    input.put(identityBytes).asIntBuffer().put(slotTable);
    UUID digest = UUID.nameUUIDFromBytes(input.array());
    return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
  }
}

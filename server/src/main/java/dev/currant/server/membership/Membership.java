package dev.currant.server.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.currant.core.spi.Clock;
import dev.currant.server.config.ConfigException;
import dev.currant.server.config.NodeConfig;
import dev.currant.server.config.ReshardState;
import dev.currant.server.config.Setting;
import dev.currant.server.config.Topology;
import dev.currant.server.config.TopologyFile;
import dev.currant.storage.DirectoryRefusedException;
import dev.currant.storage.NodeStorage;
import dev.currant.storage.io.DurableFiles;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's current configuration. Only changes of nodes, shards and slots alter it, and they are
 * never undone: a change of this shard's members is on disk before it takes effect. Thread-safe.
 * See journal/node-replacement.md.
 */
public final class Membership {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
  private static final int WRITE_TIMEOUT_SECONDS = 5;

  /** Stores a node's topology durably. */
  public interface TopologyWriter {
    /** Does not block. The result completes with {@code topology}. */
    Future<Topology> startWrite(Topology topology);

    /** Stores the topology with which the node started, unless the disk has it or needs none. */
    void writeInitialTopology(Topology topology) throws IOException;
  }

  private record TopologyWrite(Future<Topology> task, long deadlineNanos) {}

  private final List<Consumer<NodeConfig>> listeners = new CopyOnWriteArrayList<>();
  private final CompletableFuture<IOException> retirement = new CompletableFuture<>();
  private final Clock clock;
  private final TopologyWriter writer;
  private volatile NodeConfig config;

  /** Ahead of {@code config} once this node is retired. Guarded by this. */
  private Topology storedTopology;

  /** Ahead of {@code storedTopology} while the disk fails. Guarded by this. */
  private Topology latestTopology;

  /** Guarded by this. */
  private boolean isInitialTopologyStored;

  /** The write whose result is not yet in {@code storedTopology}. Guarded by this. */
  private @Nullable TopologyWrite pendingWrite;

  /** Stores changes in the data directory. */
  public Membership(NodeConfig config, Clock clock) {
    this(config, clock, new DirectoryWriter(config));
  }

  public Membership(NodeConfig config, Clock clock, TopologyWriter writer) {
    this.clock = clock;
    this.writer = writer;
    this.config = config;
    this.storedTopology = config.getTopology();
    this.latestTopology = storedTopology;
  }

  /**
   * Adds the changes that the data directory and the {@link TopologyCopies} hold to {@code config},
   * and the reverse.
   *
   * @throws IOException if this node was replaced or removed
   */
  public static NodeConfig recoverConfig(NodeConfig config) throws IOException {
    Topology topology = config.getTopology();
    Topology stored = readStoredTopology(config);
    if (stored != null && !stored.hasSameOrigin(topology)) {
      // The storage refuses this directory, and says why.
      return config;
    }
    Topology merged =
        new TopologyCopies(config)
            .addRecordedChanges(
                stored == null ? topology : topology.mergeChanges(stored), stored != null);
    try {
      storeInitialTopology(merged, config);
    } catch (DirectoryRefusedException exception) {
      throw exception;
    } catch (IOException exception) {
      // The changes are in the files from which they were read, and opening the storage frees
      // space.
      LOG.warn("the topology is not stored in data_directory yet: {}", exception.toString());
    }
    requireMember(merged, config);
    return new NodeConfig(config.getSettings(), merged);
  }

  public NodeConfig getConfig() {
    return config;
  }

  /** Like {@link #getConfig}, but waits for a change whose listeners are running. */
  public synchronized NodeConfig awaitConfig() {
    return config;
  }

  /** Listeners run in the order in which they were added, and may block. */
  public void addListener(Consumer<NodeConfig> listener) {
    listeners.add(listener);
  }

  /** Completes once this node knows that it was replaced or removed. */
  public CompletableFuture<IOException> getRetirement() {
    return retirement;
  }

  /**
   * Adopts the changes in {@code other}, and returns the result. Waits for the disk, with a
   * timeout.
   *
   * @throws IOException if they were not stored; the slot map and the other shards are adopted even
   *     then
   */
  public synchronized Topology mergeTopology(Topology other) throws IOException {
    Topology merged = latestTopology.mergeChanges(other);
    if (merged.equals(storedTopology)) {
      return merged;
    }
    if (config.getSettings().isNone(Setting.CLUSTER_SECRET_FILE)) {
      throw new IOException("without cluster_secret_file, a replaced node could not be shut out");
    }
    latestTopology = merged;
    try {
      awaitPendingWrite();
      if (!merged.equals(storedTopology)) {
        startWrite(merged);
        awaitPendingWrite();
      }
    } finally {
      retireIfReplaced(merged);
      adoptTopology(
          storedTopology.mergeChanges(merged, node -> node.shard() != config.getNode().shard()));
    }
    return merged;
  }

  private static Future<Topology> startFileWrite(Topology topology, NodeConfig config) {
    FutureTask<Topology> task =
        new FutureTask<>(
            () -> {
              storeTopology(topology, config);
              return topology;
            });
    Thread.ofPlatform().name("currant-topology-writer").daemon().start(task);
    return task;
  }

  private void startWrite(Topology topology) {
    pendingWrite =
        new TopologyWrite(
            writer.startWrite(topology),
            clock.getMonotonicNanos() + TimeUnit.SECONDS.toNanos(WRITE_TIMEOUT_SECONDS));
  }

  /** A write that has timed out stays pending, so that no two writes of the file overlap. */
  private void awaitPendingWrite() throws IOException {
    if (pendingWrite == null) {
      return;
    }
    try {
      storedTopology =
          pendingWrite.task.get(
              pendingWrite.deadlineNanos - clock.getMonotonicNanos(), TimeUnit.NANOSECONDS);
      pendingWrite = null;
    } catch (ExecutionException exception) {
      pendingWrite = null;
      throw exception.getCause() instanceof IOException cause ? cause : new IOException(exception);
    } catch (TimeoutException exception) {
      throw new IOException(
          "the disk has not stored the topology within " + WRITE_TIMEOUT_SECONDS + " s", exception);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while the topology was being stored");
    }
  }

  /** Repeats a failed write of {@link #mergeTopology} or {@link #recoverConfig}. */
  synchronized void storePendingChanges() {
    try {
      if (!latestTopology.equals(storedTopology)) {
        mergeTopology(latestTopology);
      } else if (!isInitialTopologyStored) {
        writer.writeInitialTopology(storedTopology);
        isInitialTopologyStored = true;
      }
    } catch (IOException | ConfigException exception) {
      LOG.debug("the topology was not stored", exception);
    }
  }

  private void adoptTopology(Topology topology) {
    if (!retirement.isDone() && !topology.equals(config.getTopology())) {
      NodeConfig changed = new NodeConfig(config.getSettings(), topology);
      listeners.forEach(listener -> listener.accept(changed));
      config = changed;
      LOG.info("adopted topology version {}", topology.topologyVersion());
    }
  }

  private void retireIfReplaced(Topology topology) {
    try {
      requireMember(topology, config);
    } catch (IOException exception) {
      retirement.complete(exception);
    }
  }

  private static void requireMember(Topology topology, NodeConfig config) throws IOException {
    Topology.Node node = config.getNode();
    if (!topology.hasSameShard(config.getTopology(), node.shard())) {
      throw new IOException(
          "node %s was removed with shard %d, whose slots have moved, and cannot rejoin; disable its service, and delete its data_directory"
              .formatted(node.id(), node.shard()));
    }
    Topology.Node current = topology.findEntry(node.getPosition());
    if (current == null || (node.isReadReplica() && !current.equals(node))) {
      throw new IOException(
          "read replica %s was removed from the topology, and cannot rejoin; disable its service, and delete its data_directory"
              .formatted(node.id()));
    }
    if (!current.equals(node)) {
      throw new IOException(
          "node %s was replaced by %s at %s in topology version %d, and cannot rejoin; disable its service, and delete its data_directory once that node serves"
              .formatted(
                  node.id(),
                  current.id(),
                  current.getAddress(current.region()),
                  current.joinedVersion()));
    }
  }

  private static @Nullable Topology readStoredTopology(NodeConfig config) {
    Path file = getTopologyFile(config);
    return Files.exists(file) ? TopologyFile.readTopology(file) : null;
  }

  private static void storeInitialTopology(Topology topology, NodeConfig config)
      throws IOException {
    if (topology.listChangedEntries().isEmpty()
        && topology.resharding().equals(ReshardState.INITIAL)) {
      return;
    }
    if (TopologyCopies.hasContent(
        getTopologyFile(config), TopologyFile.formatWithChecksum(topology).getBytes(UTF_8))) {
      new TopologyCopies(config).writeTopology(topology);
    } else {
      storeTopology(topology, config);
    }
  }

  private static void storeTopology(Topology topology, NodeConfig config) throws IOException {
    NodeStorage.requireOwnDirectory(
        config.getStorageOptions().dataDirectory(), config.getNodeIdentity());
    DurableFiles.createDirectory(config.getStorageOptions().dataDirectory());
    DurableFiles.writeFileAtomically(
        getTopologyFile(config), TopologyFile.formatWithChecksum(topology).getBytes(UTF_8));
    new TopologyCopies(config).writeTopology(topology);
  }

  private static Path getTopologyFile(NodeConfig config) {
    return config.getStorageOptions().dataDirectory().resolve(NodeStorage.MEMBERSHIP_FILE_NAME);
  }

  private record DirectoryWriter(NodeConfig config) implements TopologyWriter {
    @Override
    public Future<Topology> startWrite(Topology topology) {
      return startFileWrite(topology, config);
    }

    @Override
    public void writeInitialTopology(Topology topology) throws IOException {
      storeInitialTopology(topology, config);
    }
  }
}

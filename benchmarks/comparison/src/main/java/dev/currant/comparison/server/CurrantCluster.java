package dev.currant.comparison.server;

import dev.currant.client.ClientConfig;
import dev.currant.client.CurrantClient;
import dev.currant.cluster.status.ClientCredentials;
import dev.currant.cluster.status.NodeProbe;
import dev.currant.cluster.status.NodeState;
import dev.currant.cluster.status.NodeStatus;
import dev.currant.comparison.mix.ClientGroup;
import dev.currant.comparison.mix.CurrantStoreClient;
import dev.currant.comparison.mix.Loader;
import dev.currant.comparison.mix.StoreClient;
import dev.currant.comparison.mix.VersionedClient;
import dev.currant.comparison.workload.Dataset;
import dev.currant.server.config.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * One shard in three regions, run through a checkout's command line, so that it can be of any
 * version. Each node is a {@code server} with default settings but for its share of the memory.
 */
public final class CurrantCluster implements RespStore, CachingStore {
  private static final int LOAD_WINDOW_SIZE = 8192;

  private final Workspace workspace;
  private final String name;
  private final EmulatedRegions regions;
  private final long nearCacheBytes;
  private final List<Process> nodes = new ArrayList<>();
  private final List<String> addresses = new ArrayList<>();

  public CurrantCluster(Workspace workspace, String name, Path checkout, long nearCacheBytes) {
    this.workspace = workspace;
    this.name = name;
    this.regions = new EmulatedRegions(workspace, name, checkout);
    this.nearCacheBytes = nearCacheBytes;
  }

  public CurrantCluster startCluster(int basePort) throws IOException, InterruptedException {
    regions.startRegions(basePort);
    for (int index = 0; index < ClientGroup.REGION_COUNT; index++) {
      addresses.add(regions.getAddress(index, index));
      nodes.add(startNode(regions.getNodeDirectory(index)));
    }
    for (int index = 0; index < nodes.size(); index++) {
      Address address = Address.parseAddress(addresses.get(index));
      workspace.waitUntilReady(
          name + index, nodes.get(index), () -> probeNode(address).state() == NodeState.SERVING);
    }
    return this;
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public int getPort() {
    return Address.parseAddress(addresses.getLast()).port();
  }

  @Override
  public List<ProcessHandle> getNodes() {
    return nodes.stream().map(Process::toHandle).toList();
  }

  @Override
  public List<ProcessHandle> getLinkEmulators() {
    return regions.getLinkEmulators();
  }

  @Override
  public EmulatedRegions getRegions() {
    return regions;
  }

  @Override
  public void prepareDataset() throws IOException, InterruptedException {
    workspace.loadOnce(this, this::loadDataset);
    // The cache may admit a row only when it is read again.
    createDriver(workspace).readDataset();
    createDriver(workspace).readDataset();
  }

  @Override
  public CurrantStoreClient connectClient(int regionIndex) {
    ClientConfig config =
        ClientConfig.createBuilder()
            .addSeed(addresses.get(regionIndex))
            .setNearCacheBytes(nearCacheBytes)
            .build();
    return new CurrantStoreClient(CurrantClient.connect(config), workspace.dataset);
  }

  @Override
  public VersionedClient connectVersionedClient(int regionIndex) {
    return connectClient(regionIndex);
  }

  @Override
  public long fetchRefusedReadCount() {
    Address address = Address.parseAddress(addresses.getLast());
    return Long.parseLong(probeNode(address).info().getOrDefault("reads_refused", "0"));
  }

  @Override
  public void close() throws IOException {
    nodes.forEach(Process::destroy);
    regions.close();
  }

  private Process startNode(Path nodeDirectory) throws IOException {
    List<String> settings = new ArrayList<>(Files.readAllLines(nodeDirectory.resolve("node.conf")));
    settings.removeIf(line -> line.matches("(io_threads|warm_up)=.*"));
    Path file = Files.write(nodeDirectory.resolve("default.conf"), settings);
    return workspace.startProcess(
        name + nodes.size(),
        workspace.cores.nodes().get(nodes.size()),
        List.of(regions.launcher, "server", "--config", file.toString()));
  }

  /** Uses single writes, which every version of the server accepts. */
  private void loadDataset(Dataset dataset) throws IOException, InterruptedException {
    try (StoreClient client = connectClient(1)) {
      new Loader(dataset.getKeyCount(), LOAD_WINDOW_SIZE, client::writeItem).sendWrites();
    }
  }

  private NodeStatus probeNode(Address address) {
    return NodeProbe.probeNode(name, address, ClientCredentials.NONE);
  }
}

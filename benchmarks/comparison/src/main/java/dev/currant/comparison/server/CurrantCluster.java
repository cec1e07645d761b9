package dev.currant.comparison.server;

import dev.currant.client.CurrantClient;
import dev.currant.cluster.json.Json;
import dev.currant.cluster.process.Polling;
import dev.currant.cluster.status.ClientCredentials;
import dev.currant.cluster.status.NodeProbe;
import dev.currant.cluster.status.NodeState;
import dev.currant.cluster.status.NodeStatus;
import dev.currant.comparison.mix.CurrantStoreClient;
import dev.currant.comparison.mix.Loader;
import dev.currant.comparison.mix.StoreClient;
import dev.currant.comparison.workload.Dataset;
import dev.currant.server.config.Address;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * One shard in three regions, run through a checkout's command line, so that it can be of any
 * version. {@code cluster start} provides the topology and the link emulator. Each node is then
 * replaced by {@code server}, with default settings but for its share of the memory.
 */
public final class CurrantCluster implements RespStore {
  private static final int LOAD_WINDOW_SIZE = 8192;

  private final Workspace workspace;
  private final String name;
  private final String launcher;
  private final Path directory;
  private final List<Process> nodes = new ArrayList<>();
  private final List<String> addresses = new ArrayList<>();
  private final List<ProcessHandle> linkEmulators = new ArrayList<>();

  public CurrantCluster(Workspace workspace, String name, Path checkout) {
    this.workspace = workspace;
    this.name = name;
    this.launcher = checkout.resolve("currant").toAbsolutePath().toString();
    this.directory = workspace.directory.resolve(name);
  }

  public CurrantCluster startCluster(int basePort) throws IOException, InterruptedException {
    workspace.runCommand(
        workspace.cores.all(),
        List.of(
            launcher,
            "cluster",
            "start",
            "--dir",
            directory.toString(),
            "--base-port",
            Integer.toString(basePort),
            "--set",
            "warm_up=false"));
    JsonNode state = Json.MAPPER.readTree(directory.resolve("cluster.json"));
    linkEmulators.add(ProcessHandle.of(state.get("emulator_pid").asLong()).orElseThrow());
    for (JsonNode node : state.get("nodes")) {
      ProcessHandle process = ProcessHandle.of(node.get("pid").asLong()).orElseThrow();
      process.destroy();
      Polling.waitUntil(() -> process.info().command().isEmpty(), Duration.ofMinutes(1));
      addresses.add(node.get("addresses").get(node.get("region").asString()).asString());
    }
    for (JsonNode node : state.get("nodes")) {
      nodes.add(startNode(node.get("id").asString()));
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
    return linkEmulators;
  }

  @Override
  public void prepareDataset() throws IOException, InterruptedException {
    workspace.loadOnce(this, this::loadDataset);
    // The cache may admit a row only when it is read again.
    createDriver(workspace).readDataset();
    createDriver(workspace).readDataset();
  }

  @Override
  public StoreClient connectClient(int regionIndex) {
    return new CurrantStoreClient(
        CurrantClient.connect(addresses.get(regionIndex)), workspace.dataset);
  }

  @Override
  public long fetchRefusedReadCount() {
    Address address = Address.parseAddress(addresses.getLast());
    return Long.parseLong(probeNode(address).info().getOrDefault("reads_refused", "0"));
  }

  @Override
  public void close() throws IOException {
    nodes.forEach(Process::destroy);
    new ProcessBuilder(launcher, "cluster", "stop", "--dir", directory.toString())
        .redirectOutput(Redirect.DISCARD)
        .redirectError(Redirect.DISCARD)
        .start()
        .onExit()
        .join();
  }

  private Process startNode(String nodeId) throws IOException {
    Path nodeDirectory = directory.resolve(nodeId);
    List<String> settings = new ArrayList<>(Files.readAllLines(nodeDirectory.resolve("node.conf")));
    settings.removeIf(line -> line.matches("(io_threads|warm_up)=.*"));
    Path file = Files.write(nodeDirectory.resolve("default.conf"), settings);
    return workspace.startProcess(
        name + nodes.size(),
        workspace.cores.nodes().get(nodes.size()),
        List.of(launcher, "server", "--config", file.toString()));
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

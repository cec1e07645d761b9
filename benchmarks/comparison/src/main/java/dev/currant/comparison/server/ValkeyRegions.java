package dev.currant.comparison.server;

import static dev.currant.comparison.mix.ClientGroup.FAR_REGION_INDEX;
import static dev.currant.comparison.mix.ClientGroup.REGION_COUNT;

import dev.currant.comparison.mix.CachingLettuceClient;
import dev.currant.comparison.mix.LettuceStoreClient;
import dev.currant.comparison.mix.StoreClient;
import dev.currant.comparison.mix.VersionedClient;
import dev.currant.server.config.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A Valkey primary in the first region, which flushes every write, and a replica in each other. */
public final class ValkeyRegions implements CachingStore {
  private final Workspace workspace;
  private final EmulatedRegions regions;
  private final List<ValkeyServer> servers = new ArrayList<>();

  public ValkeyRegions(Workspace workspace, Path checkout) {
    this.workspace = workspace;
    this.regions = new EmulatedRegions(workspace, getName(), checkout);
  }

  public ValkeyRegions startServers(String program, int basePort)
      throws IOException, InterruptedException {
    regions.startRegions(basePort);
    for (int index = 0; index < REGION_COUNT; index++) {
      int port = Address.parseAddress(regions.getAddress(index, index)).port();
      ValkeyServer server = new ValkeyServer(workspace, getName(), program, port);
      Address primary = Address.parseAddress(regions.getAddress(0, index));
      servers.add(index == 0 ? server.startPrimary() : server.startReplica(0, primary.port()));
    }
    return this;
  }

  @Override
  public String getName() {
    return "Valkey";
  }

  @Override
  public EmulatedRegions getRegions() {
    return regions;
  }

  @Override
  public List<ProcessHandle> getNodes() {
    return servers.stream().map(server -> server.getNodes().getFirst()).toList();
  }

  @Override
  public List<ProcessHandle> getLinkEmulators() {
    return regions.getLinkEmulators();
  }

  @Override
  public void prepareDataset() throws IOException, InterruptedException {
    servers.getFirst().prepareDataset();
    servers.get(FAR_REGION_INDEX).createDriver(workspace).readDataset();
  }

  @Override
  public StoreClient connectClient(int regionIndex) {
    return new LettuceStoreClient(regions.getAddress(0, regionIndex), workspace.dataset);
  }

  @Override
  public VersionedClient connectVersionedClient(int regionIndex) {
    return new CachingLettuceClient(
        regions.getAddress(regionIndex, regionIndex),
        regions.getAddress(0, regionIndex),
        workspace.dataset);
  }

  @Override
  public void close() throws IOException {
    servers.forEach(ValkeyServer::close);
    regions.close();
  }
}

package dev.currant.comparison.server;

import dev.currant.cluster.FileTrees;
import dev.currant.comparison.mix.LettuceStoreClient;
import dev.currant.comparison.mix.StoreClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Valkey with one I/O thread: either alone and without persistence, or as a primary that, like a
 * Currant node, flushes every write and sends it to two replicas.
 */
public final class ValkeyServer implements RespStore {
  private static final int REPLICA_COUNT = 2;

  private final Workspace workspace;
  private final String name;
  private final String program;
  private final int port;

  /** The primary is last. */
  private final List<Process> processes = new ArrayList<>();

  /** Uses {@code port}, and with replicas the two after it. */
  public ValkeyServer(Workspace workspace, String name, String program, int port) {
    this.workspace = workspace;
    this.name = name;
    this.program = program;
    this.port = port;
  }

  public ValkeyServer startAlone() throws IOException {
    startProcess(0, "Ready to accept connections", "--appendonly no");
    return this;
  }

  public ValkeyServer startReplicated() throws IOException {
    startPrimary();
    for (int index = 1; index <= REPLICA_COUNT; index++) {
      startReplica(index, port);
    }
    return this;
  }

  ValkeyServer startPrimary() throws IOException {
    startProcess(
        0,
        "Ready to accept connections",
        "--appendonly yes --appendfsync always --auto-aof-rewrite-percentage 0 --repl-diskless-sync-delay 0");
    return this;
  }

  ValkeyServer startReplica(int index, int primaryPort) throws IOException {
    startProcess(index, "Finished with success", "--replicaof 127.0.0.1 " + primaryPort);
    return this;
  }

  private void startProcess(int index, String readyText, String options) throws IOException {
    Path directory = workspace.directory.resolve("valkey-" + (port + index));
    FileTrees.deleteTree(directory);
    List<String> command = new ArrayList<>(List.of(program, "--bind", "127.0.0.1", "--save", ""));
    command.addAll(List.of("--port", Integer.toString(port + index)));
    command.addAll(List.of("--dir", Files.createDirectories(directory).toString()));
    command.addAll(List.of(options.split(" ")));
    String logName = directory.getFileName().toString();
    processes.addFirst(
        workspace.startProcess(logName, workspace.cores.nodes().get(index), command));
    workspace.waitUntilLogged(logName, processes.getFirst(), readyText);
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public int getPort() {
    return port;
  }

  @Override
  public List<ProcessHandle> getNodes() {
    return processes.stream().map(Process::toHandle).toList();
  }

  @Override
  public List<ProcessHandle> getLinkEmulators() {
    return List.of();
  }

  @Override
  public void prepareDataset() throws IOException, InterruptedException {
    createDriver(workspace).loadDataset();
    createDriver(workspace).readDataset();
  }

  @Override
  public StoreClient connectClient(int regionIndex) {
    return new LettuceStoreClient("127.0.0.1:" + port, workspace.dataset);
  }

  @Override
  public void close() {
    processes.forEach(Process::destroy);
  }
}

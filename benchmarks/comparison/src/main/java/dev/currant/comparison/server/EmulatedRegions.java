package dev.currant.comparison.server;

import dev.currant.cluster.json.Json;
import dev.currant.cluster.process.Polling;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * Three regions with one address each, and the link emulator between them. A checkout's {@code
 * cluster start} provides them; its nodes are then stopped, so that any server can take their
 * ports.
 */
public final class EmulatedRegions implements AutoCloseable {
  final String launcher;
  private final Workspace workspace;
  private final Path directory;
  private final List<JsonNode> nodes = new ArrayList<>();
  private final List<ProcessHandle> linkEmulators = new ArrayList<>();

  EmulatedRegions(Workspace workspace, String name, Path checkout) {
    this.workspace = workspace;
    this.launcher = checkout.resolve("currant").toAbsolutePath().toString();
    this.directory = workspace.directory.resolve(name);
  }

  void startRegions(int basePort) throws IOException, InterruptedException {
    workspace.runCommand(
        workspace.cores.all(),
        createCommand("start", "--base-port=" + basePort, "--set", "warm_up=false"));
    JsonNode state = Json.MAPPER.readTree(directory.resolve("cluster.json"));
    linkEmulators.add(ProcessHandle.of(state.get("emulator_pid").asLong()).orElseThrow());
    for (JsonNode node : state.get("nodes")) {
      ProcessHandle process = ProcessHandle.of(node.get("pid").asLong()).orElseThrow();
      process.destroy();
      Polling.waitUntil(() -> process.info().command().isEmpty(), Duration.ofMinutes(1));
      nodes.add(node);
    }
  }

  /** Returns where region {@code sourceIndex} reaches the server of region {@code regionIndex}. */
  String getAddress(int regionIndex, int sourceIndex) {
    String source = nodes.get(sourceIndex).get("region").asString();
    return nodes.get(regionIndex).get("addresses").get(source).asString();
  }

  Path getNodeDirectory(int regionIndex) {
    return directory.resolve(nodes.get(regionIndex).get("id").asString());
  }

  List<ProcessHandle> getLinkEmulators() {
    return linkEmulators;
  }

  /** Cuts or restores the link between the first region and the far one. */
  public void setFarLinkCut(boolean isCut) throws IOException, InterruptedException {
    workspace.runCommand(
        workspace.cores.clients(), createCommand("link", "a", "c", isCut ? "--cut" : "--restore"));
  }

  @Override
  public void close() throws IOException {
    new ProcessBuilder(createCommand("stop"))
        .redirectOutput(Redirect.DISCARD)
        .redirectError(Redirect.DISCARD)
        .start()
        .onExit()
        .join();
  }

  private List<String> createCommand(String... arguments) {
    List<String> command = new ArrayList<>(List.of(launcher, "cluster"));
    command.addAll(List.of(arguments));
    command.add("--dir=" + directory);
    return command;
  }
}

package dev.currant.cli;

import dev.currant.client.ClientConfig;
import dev.currant.client.CurrantClient;
import dev.currant.server.security.SecretFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A local cluster with all files of {@code cluster secrets} in use. */
final class SecuredCluster implements AutoCloseable {
  final TestCluster processes;
  final Path directory;

  SecuredCluster(Path directory, String... extraOptions) throws IOException {
    this.directory = directory;
    Files.writeString(directory.resolve("users.conf"), "pricing read-write keys=price:*\n");
    CommandResult.runCommand("cluster", "secrets", "--output-dir", directory).assertSuccess();
    List<String> options = new ArrayList<>(List.of(extraOptions));
    SecretFiles.getFileNames(true)
        .forEach(
            (setting, name) ->
                options.add("--set=" + setting.getName() + "=" + directory.resolve(name)));
    processes = new TestCluster(directory);
    processes.startCluster(options.toArray(String[]::new)).assertSuccess();
  }

  String readPassword(String name) throws IOException {
    return Files.readString(directory.resolve(name + ".password")).strip();
  }

  ClientConfig.Builder createPlaintextConfig(String region, String passwordName)
      throws IOException {
    return ClientConfig.createBuilder()
        .addSeed(processes.getAddress(region))
        .setPassword(readPassword(passwordName));
  }

  CurrantClient connectClient(String region, String passwordName) throws IOException {
    return CurrantClient.connect(
        createPlaintextConfig(region, passwordName)
            .setConnectTimeout(TestCluster.TIMEOUT)
            .setCaFile(directory.resolve("ca.crt"))
            .build());
  }

  /** Runs {@code cluster status --topology}, which finds the credentials beside that file. */
  CommandResult runStatus(Object... options) {
    Stream<Object> command =
        Stream.of("cluster", "status", "--topology", directory.resolve("topology.json"));
    return CommandResult.runCommand(Stream.concat(command, Stream.of(options)).toArray());
  }

  @Override
  public void close() throws IOException {
    processes.close();
  }
}

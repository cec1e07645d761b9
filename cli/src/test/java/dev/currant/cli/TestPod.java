package dev.currant.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.assertj.core.api.Assertions;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Runs a pod of a rendered StatefulSet as plain processes. Its volumes are directories, its mount
 * paths are rewritten to them, and its address is on loopback.
 */
final class TestPod implements AutoCloseable {
  private static final String IMAGE_USER_ID = "10001";

  final String name;
  final String address;
  private final JsonNode spec;
  private final JsonNode configFiles;
  private final Path directory;
  private final Path secretDirectory;
  private final List<String> entryPoint;
  private int creationCount;
  private @Nullable Process process;

  /** What all pods of a test share. {@code entryPoint} stands for that of the image. */
  record Environment(
      JsonNode configFiles, Path directory, Path secretDirectory, List<String> entryPoint) {}

  TestPod(JsonNode statefulSet, int ordinal, String address, Environment environment) {
    this.name = statefulSet.at("/metadata/name").asString() + "-" + ordinal;
    this.address = address;
    this.spec = statefulSet.at("/spec/template/spec");
    this.configFiles = environment.configFiles;
    this.directory = environment.directory.resolve(name);
    this.secretDirectory = environment.secretDirectory;
    this.entryPoint = environment.entryPoint;
  }

  /**
   * Deletes the pod if it runs, and creates it on the same host with the same claim.
   *
   * @param attachmentNumber the {@code diskseq} of the claim's device
   */
  void createPod(int attachmentNumber) throws IOException, InterruptedException {
    close();
    creationCount++;
    String device =
        ExternalProgram.runProgram(
            ExternalProgram.createBuilder(
                "stat", "--format=%Hd:%Ld", Files.createDirectories(directory)));
    Files.writeString(
        Files.createDirectories(directory.resolve("block").resolve(device)).resolve("diskseq"),
        attachmentNumber + "\n");
    for (JsonNode container : spec.path("initContainers")) {
      ExternalProgram.runProgram(prepareContainer(container));
    }
    process =
        prepareContainer(spec.at("/containers/0"))
            .redirectOutput(directory.resolve("node.log").toFile())
            .start();
  }

  /** Returns whether the probe with this field name succeeds now. */
  boolean passesProbe(String probeName) throws IOException {
    assertThat(process != null && process.isAlive()).as(this::readLog).isTrue();
    JsonNode request = spec.at("/containers/0/" + probeName + "/httpGet");
    int port =
        spec.at("/containers/0/ports")
            .valueStream()
            .filter(entry -> entry.get("name").equals(request.get("port")))
            .findFirst()
            .orElseThrow()
            .get("containerPort")
            .asInt();
    URI uri = URI.create("http://" + address + ":" + port + request.get("path").asString());
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    try {
      return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
    } catch (ConnectException stillStarting) {
      return false;
    } finally {
      connection.disconnect();
    }
  }

  String readLog() {
    return Files.exists(directory.resolve("node.log"))
        ? Assertions.contentOf(directory.resolve("node.log").toFile())
        : "";
  }

  @Override
  public void close() {
    if (process != null) {
      process.destroy();
      process.onExit().join();
    }
  }

  private ProcessBuilder prepareContainer(JsonNode container) throws IOException {
    Map<String, String> replacements = new LinkedHashMap<>();
    replacements.put("$(POD_NAME)", name);
    replacements.put("$(POD_IP)", address);
    replacements.put("/sys/dev/block", directory.resolve("block").toString());
    replacements.put(IMAGE_USER_ID, Files.getAttribute(directory, "unix:uid").toString());
    for (JsonNode mount : container.get("volumeMounts")) {
      String subPath = replaceAll(mount.path("subPathExpr").asString(""), replacements);
      Path path = getVolumeDirectory(mount.get("name").asString()).resolve(subPath);
      Files.createDirectories(
          path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwxr-xr-x")));
      replacements.put(mount.get("mountPath").asString(), path.toString());
    }
    for (Map.Entry<String, JsonNode> file : configFiles.properties()) {
      String text = file.getValue().asString();
      Files.writeString(
          getVolumeDirectory("config").resolve(file.getKey()),
          file.getKey().endsWith(".json") ? text : replaceAll(text, replacements));
    }
    List<String> command = new ArrayList<>(container.has("command") ? List.of() : entryPoint);
    for (String field : List.of("command", "args")) {
      container.path(field).forEach(word -> command.add(replaceAll(word.asString(), replacements)));
    }
    ProcessBuilder builder = ExternalProgram.createBuilder(command.toArray());
    for (JsonNode variable : container.get("env")) {
      if (variable.has("value")) {
        builder
            .environment()
            .put(
                variable.get("name").asString(),
                replaceAll(variable.get("value").asString(), replacements));
      }
    }
    // The pod's own /dev/shm, which is the default, ends with the pod.
    builder
        .environment()
        .merge(
            "CURRANT_SET_MARKER_DIRECTORY",
            directory.resolve("shm-" + creationCount).toString(),
            (value, fallback) -> value.equals("auto") ? fallback : value);
    return builder;
  }

  private Path getVolumeDirectory(String volumeName) {
    for (JsonNode volume : spec.get("volumes")) {
      if (volume.get("name").asString().equals(volumeName) && !volume.has("hostPath")) {
        return volume.has("secret")
            ? secretDirectory
            : directory.resolve(volumeName + "-" + creationCount);
      }
    }
    return directory.resolve(volumeName);
  }

  /** Replaces all keys in one pass. */
  private static String replaceAll(String text, Map<String, String> replacements) {
    return Pattern.compile(
            replacements.keySet().stream().map(Pattern::quote).collect(Collectors.joining("|")))
        .matcher(text)
        .replaceAll(match -> Matcher.quoteReplacement(replacements.get(match.group())));
  }
}

package dev.currant.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.client.ClientConfig;
import dev.currant.client.CurrantClient;
import dev.currant.client.CurrantException;
import dev.currant.client.RequestOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PasswordEndToEndTest {
  @TempDir Path directory;

  @Test
  void generatedPasswordAdmitsTheClientAndTheStatusCommand() throws IOException {
    Path secrets = directory.resolve("secrets");
    Path passwordFile = secrets.resolve("client.password");
    CommandResult.runCommand("cluster", "secrets", "--output-dir", secrets).assertSuccess();
    String password = Files.readString(passwordFile).strip();
    assertThat(Files.getPosixFilePermissions(passwordFile))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    CommandResult.runCommand("cluster", "secrets", "--output-dir", secrets).assertSuccess();
    assertThat(passwordFile).content().isEqualToIgnoringNewLines(password);

    Path clusterDirectory = Files.createDirectory(directory.resolve("cluster"));
    try (TestCluster cluster = new TestCluster(clusterDirectory)) {
      cluster.startCluster("--set", "client_password_file=" + passwordFile).assertSuccess();
      assertThat(cluster.sendRequest("a", "a0", "GET key")).startsWith("-NOAUTH ");
      assertThat(cluster.listProcesses()).isNotEmpty().noneMatch(line -> line.contains(password));
      assertThat(cluster.attachCluster().getNodeStatus("a0").info())
          .containsEntry("peer_encryption", "on");

      Path wrongFile = Files.writeString(directory.resolve("wrong"), "x".repeat(20));
      assertThat(getStatus(clusterDirectory, wrongFile)).contains("the password is wrong");
      assertThat(getStatus(clusterDirectory, passwordFile)).contains("serving");

      ClientConfig.Builder builder =
          ClientConfig.createBuilder()
              .addSeed(cluster.attachCluster().getNode("a0").getAddress("a"));
      assertThatThrownBy(() -> CurrantClient.connect(builder.setPasswordFile(wrongFile).build()))
          .isInstanceOf(CurrantException.class)
          .hasMessageContaining("NOAUTH");
      try (CurrantClient client =
          CurrantClient.connect(builder.setPasswordFile(passwordFile).build())) {
        RequestOptions options =
            RequestOptions.DEFAULT.withDeadline(TestCluster.TIMEOUT.dividedBy(2));
        assertThat(client.get("key".getBytes(UTF_8), options).getVersion()).isZero();
      }
    }
  }

  private static String getStatus(Path clusterDirectory, Path passwordFile) {
    Path topologyFile = clusterDirectory.resolve("topology.json");
    return CommandResult.runCommand(
            "cluster", "status", "--topology", topologyFile, "--password-file", passwordFile)
        .assertSuccess();
  }
}

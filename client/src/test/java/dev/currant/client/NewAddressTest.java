package dev.currant.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Bug 512. The client runs in a JVM of its own, which caches the hosts file's entries for ever. */
@Timeout(60)
class NewAddressTest {
  private static final String HOST = "ab.test";

  /** Unlike DNS, the JDK's hosts file matches only the spellings that it lists. */
  private static final String SPELLINGS = " ab.test Ab.test aB.test AB.test";

  private static final String HOSTS_FILE_PROPERTY = "jdk.net.hosts.file";

  @Test
  void clientLooksUpAnUnreachableNodeAgain(@TempDir Path directory) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-D" + HOSTS_FILE_PROPERTY + "=" + directory.resolve("hosts"),
                "-Dsun.net.inetaddr.ttl=-1",
                "-cp",
                System.getProperty("java.class.path"),
                NewAddressTest.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).endsWith("value");
  }

  public static void main(String[] arguments) throws Exception {
    Path hostsFile = Path.of(System.getProperty(HOSTS_FILE_PROPERTY));
    Files.writeString(hostsFile, "127.0.0.2" + SPELLINGS);
    try (FakeCluster cluster = new FakeCluster(1, 1)) {
      cluster.advertisedHost = HOST;
      cluster.getNode(0).handler = command -> command.replyValue("value", 1);
      try (CurrantClient client = CurrantClient.connect(cluster.createConfig().build())) {
        Files.writeString(hostsFile, "127.0.0.1" + SPELLINGS);
        System.out.print(client.get("key", FakeCluster.LONG_DEADLINE).getValueAsString());
      }
    }
  }
}

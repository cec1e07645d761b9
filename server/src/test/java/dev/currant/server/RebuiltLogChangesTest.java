package dev.currant.server;

import static dev.currant.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.protocol.ErrorDetails;
import dev.currant.storage.io.DurableFiles;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The changes feed on voters whose logs differ from the one that the cursor was taken from. */
class RebuiltLogChangesTest {
  @TempDir Path directory;
  @AutoClose private TestCluster cluster;

  @Test
  void cursorSurvivesTheLossOfEveryLogInTurn() throws Exception {
    cluster = new TestCluster(directory, List.of("a", "b", "c"), 1, Map.of("drain_delay_ms", "0"));
    cluster.startAllNodes();
    runCommand("CSET", "unchanged", "old");
    runCommand("CSET", "deleted", "old");
    String[] cursor = {"NOW"};
    waitUntil(
        "the cursor has passed the first writes on every voter",
        () -> {
          cursor[0] = readChanges("a0", cursor[0], new HashMap<>());
          Map<Object, Object> rows = new HashMap<>();
          readChanges("b0", cursor[0], rows);
          readChanges("c0", cursor[0], rows);
          return rows.isEmpty();
        });
    runCommand("CSET", "changed", "new");
    runCommand("CDEL", "deleted");

    replaceLog("a0");
    Map<Object, Object> peerRows = new HashMap<>();
    readChanges("a0", cursor[0], peerRows);
    replaceLog("b0");
    replaceLog("c0");
    Map<Object, Object> scannedRows = new HashMap<>();
    String nextCursor = readChanges("a0", cursor[0], scannedRows);
    runCommand("CSET", "later", "new");
    Map<Object, Object> laterRows = new HashMap<>();
    readChanges("a0", nextCursor, laterRows);

    assertThat(peerRows).containsEntry("changed", "new").doesNotContainKey("unchanged");
    assertThat(scannedRows).containsEntry("changed", "new").containsEntry("deleted", null);
    assertThat(laterRows).containsKey("later").doesNotContainKey("unchanged");
  }

  @Test
  void passEndsAlthoughEachPageComesFromAnotherVoter() throws Exception {
    cluster = new TestCluster(directory, List.of("a", "b", "c"), 1, Map.of("drain_delay_ms", "0"));
    cluster.startAllNodes();
    List<String> nodeIds = List.of("a0", "b0", "c0");
    List<String> keys = IntStream.range(0, 60).mapToObj(index -> "item:" + index).toList();
    List<?> page = List.of(readChanges("a0", "NOW", new HashMap<>()), 0L);
    cluster.waitUntilWritable("a0");
    runCommand(
        Stream.concat(
                Stream.of("CMSET", "" + keys.size()),
                keys.stream().flatMap(key -> Stream.of(key, "1")))
            .toArray(String[]::new));

    Set<Object> changedKeys = new HashSet<>();
    for (int index = 0; index < nodeIds.size() * keys.size() && page.get(1).equals(0L); index++) {
      page =
          runUntilAvailable(
              nodeIds.get(index % nodeIds.size()),
              "CHANGES",
              (String) page.getFirst(),
              "COUNT",
              "2");
      ((List<?>) page.get(2)).forEach(row -> changedKeys.add(((List<?>) row).getFirst()));
    }

    assertThat(changedKeys).containsAll(keys);
    assertThat(page.get(1)).as("caught_up").isEqualTo(1L);
  }

  private void replaceLog(String nodeId) throws Exception {
    cluster.stopNode(nodeId);
    DurableFiles.deleteDirectory(directory.resolve(nodeId).resolve("log"));
    cluster.startNode(nodeId);
    cluster.waitUntilWritable(nodeId);
  }

  private void runCommand(String... arguments) throws Exception {
    runUntilAvailable("a0", arguments);
  }

  /** Reads one pass, a row at a time, and returns the next cursor. */
  private String readChanges(String nodeId, String cursor, Map<Object, Object> rows)
      throws Exception {
    List<?> page = List.of(cursor, 0L);
    while (page.get(1).equals(0L)) {
      page = runUntilAvailable(nodeId, "CHANGES", (String) page.getFirst(), "COUNT", "1");
      for (Object row : (List<?>) page.get(2)) {
        rows.put(((List<?>) row).get(0), ((List<?>) row).get(1));
      }
    }
    return (String) page.getFirst();
  }

  private List<?> runUntilAvailable(String nodeId, String... arguments) throws Exception {
    Object[] reply = new Object[1];
    try (TestClient client = cluster.connectTo(nodeId)) {
      waitUntil(
          nodeId + " answers " + arguments[0],
          () -> {
            reply[0] = client.runCommand(arguments);
            assertThat(reply[0].toString()).doesNotContain(ErrorDetails.CURSOR_EXPIRED);
            return reply[0] instanceof List;
          });
    }
    return (List<?>) reply[0];
  }
}

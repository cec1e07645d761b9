package dev.currant.simulation.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.currant.client.BulkWriter;
import dev.currant.client.CurrantClient;
import dev.currant.protocol.Versions;
import dev.currant.simulation.check.Violation;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.ImportScenario;
import dev.currant.simulation.server.ServerCluster;
import dev.currant.simulation.storage.KeySpace;

/** A blocking bulk load of conditional rows, whose listener adds a row for each one that fails. */
final class ConditionalLoad {
  private static final int MAX_ROW_COUNT = 20;

  private final SimulationContext context;
  private final KeySpace keySpace;
  private final int endKeyIndex;
  private final BulkWriter writer;
  private int rowCount;

  ConditionalLoad(ServerCluster cluster, CurrantClient client) {
    context = cluster.getContext();
    keySpace = cluster.getReplicas().getShard(0).getKeySpace();
    endKeyIndex = cluster.getScenario().replicas.keyCount;
    writer = client.createBulkWriter((_, _, _, _) -> addRow());
  }

  /** Returns once every row is saved or has failed. */
  void loadRows() {
    writer.setMaxReplacedVersion(Versions.NEVER_WRITTEN);
    while (rowCount < MAX_ROW_COUNT) {
      addRow();
    }
    writer.close();
    long finishedRowCount = writer.getSavedRowCount() + writer.getFailedRowCount();
    if (finishedRowCount != rowCount) {
      throw new Violation(
          "BULK_ROWS", finishedRowCount + " of " + rowCount + " rows have an outcome");
    }
  }

  private void addRow() {
    if (rowCount == MAX_ROW_COUNT) {
      return;
    }
    int keyIndex =
        context.random().nextInt(endKeyIndex - ImportScenario.OTHER_KEY_COUNT, endKeyIndex);
    try {
      writer.writeRow(keySpace.getKey(keyIndex), ("bulk value " + rowCount++).getBytes(ISO_8859_1));
    } catch (InterruptedException exception) {
      throw new IllegalStateException("nothing interrupts a coroutine", exception);
    }
  }
}

package dev.currant.simulation.importer;

import static dev.currant.simulation.runtime.Durations.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.currant.client.BulkWriter;
import dev.currant.core.spi.Entry;
import dev.currant.protocol.JobKeys;
import dev.currant.simulation.resp.CommitLog;
import dev.currant.simulation.resp.Operator;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.ImportScenario;
import dev.currant.simulation.server.ServerCluster;
import dev.currant.simulation.server.ServerFaultInjector;
import dev.currant.simulation.server.ServerWorkload;
import dev.currant.simulation.storage.KeySpace;
import dev.currant.transfer.WriteMode;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** One job of the real importer, and an application that writes the keys which it has reached. */
public final class ImportWorkload implements ServerWorkload {
  /** A run waits once for the interrupted one, and once for each round of unknown outcomes. */
  private static final int MAX_EXPIRY_WAIT_COUNT = 8;

  private record RowId(int keyIndex, long version) {}

  private final SimulationContext context;
  private final WriteMode mode;
  private final InputFile input;
  private final ImportCheck check;
  private final LiveWriter liveWriter;
  private final JobOperator operator;
  private final Set<RowId> committedRows = new HashSet<>();

  public ImportWorkload(
      ServerCluster cluster, ImportScenario scenario, ServerFaultInjector faults) {
    context = cluster.getContext();
    mode = scenario.mode();
    context.trace().logLine(scenario.toString());
    input = new InputFile(context, cluster.getReplicas().getShard(0).getKeySpace(), scenario);
    check = new ImportCheck(mode, input.expectedRows);
    liveWriter = new LiveWriter(cluster, check);
    operator = new JobOperator(cluster, scenario, input, check);
    cluster.setInstallListener(this::recordInstall);
    Operator.startOperator(cluster, faults, new CommitLog(context, /* keyCount= */ 0));
  }

  @Override
  public void scheduleTraffic() {
    liveWriter.loadInitialRows(input.expectedRows, operator::scheduleRun);
  }

  private void recordInstall(Entry row) {
    int keyIndex = KeySpace.decodeKeyIndex(row.getKey());
    if (!committedRows.add(new RowId(keyIndex, row.getVersion()))) {
      return;
    }
    byte[] bytes = row.getValue();
    String value = bytes == null ? ImportCheck.DELETED : new String(bytes, ISO_8859_1);
    context.trace().recordValue(row.getVersion());
    context.trace().logLine("key" + keyIndex + " at " + row.getVersion() + ": " + value);
    if (JobKeys.isJobKey(row.getKey())) {
      return;
    }
    check.recordCommit(keyIndex, row.getVersion(), value);
    if (mode == WriteMode.DELETE
        ? bytes == null
        : input.expectedRows.contains(new InputFile.ExpectedRow(keyIndex, value))) {
      followImportedRow(keyIndex);
    }
  }

  private void followImportedRow(int keyIndex) {
    if (!operator.hasStarted()) {
      return;
    }
    operator.observeCommit();
    if (context.drawBoolean(0.3)) {
      liveWriter.scheduleWrite(keyIndex, SECOND / 2);
    }
    if (context.drawBoolean(0.2)) {
      liveWriter.scheduleWrite(context.drawElement(input.expectedRows).keyIndex(), SECOND / 10);
    }
  }

  @Override
  public void startFinalRequests() {}

  @Override
  public long getFinalTimeoutNanos() {
    return MAX_EXPIRY_WAIT_COUNT * BulkWriter.WRITE_DEADLINE.toNanos();
  }

  @Override
  public Optional<String> findUnfinishedWork() {
    if (!liveWriter.isFinished()) {
      return Optional.of("the bulk load beside the import is unfinished");
    }
    return operator.isFinished() ? Optional.empty() : Optional.of("the import is unfinished");
  }

  @Override
  public void checkHistory() {
    check.checkJob();
  }

  @Override
  public long getRequestCount() {
    return input.expectedRows.size() + liveWriter.getWriteCount();
  }
}

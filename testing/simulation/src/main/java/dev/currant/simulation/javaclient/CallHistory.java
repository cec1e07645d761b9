package dev.currant.simulation.javaclient;

import static dev.currant.simulation.runtime.Durations.MILLISECOND;

import dev.currant.client.RequestOptions;
import dev.currant.history.HistoryChecker;
import dev.currant.history.OperationBuffer;
import dev.currant.history.ReadRecord;
import dev.currant.history.Verdict;
import dev.currant.history.WriteRecord;
import dev.currant.simulation.check.Violation;
import dev.currant.simulation.resp.CommitLog;
import dev.currant.simulation.runtime.SimulationContext;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.server.ServerCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The reads and writes of all Java clients of a run. */
final class CallHistory {
  private static final double PADDING_PROBABILITY = 0.2;

  /** A cancelled write can get a version until its deadline. */
  private static final long MAX_DEADLINE_NANOS =
      RequestOptions.DEFAULT.getDeadlineMillis() * MILLISECOND;

  final ServerCluster cluster;
  final SimulationContext context;
  final Scenario scenario;
  final CommitLog commits;

  private final OperationBuffer operations = new OperationBuffer();
  private final Map<String, Integer> writeIdsByValue = new HashMap<>();

  /** In the order of their calls. */
  private final List<Write> writes = new ArrayList<>();

  private final long[] acknowledgedVersions;

  private Consumer<Write> writeListener = _ -> {};
  private int sessionCount;
  private int nextWriteId;

  CallHistory(ServerCluster cluster, CommitLog commits) {
    this.cluster = cluster;
    this.context = cluster.getContext();
    this.scenario = cluster.getScenario().replicas;
    this.commits = commits;
    this.acknowledgedVersions = new long[scenario.keyCount];
  }

  byte[] getKey(int keyIndex) {
    return cluster.getReplicas().getShard(0).getKeySpace().getKey(keyIndex);
  }

  int createSessionId() {
    return sessionCount++;
  }

  /** {@code listener} gets each write when its application has learned the outcome. */
  void setWriteListener(Consumer<Write> listener) {
    writeListener = listener;
  }

  /**
   * Draws a write that starts now. {@link #startWrite} must follow in the same event, unless it is
   * discarded.
   */
  Write drawWrite(int sessionId, int keyIndex, boolean isDelete) {
    int paddingBytes =
        context.drawBoolean(PADDING_PROBABILITY)
            ? (int) context.drawUpTo(scenario.maxValueBytes)
            : 0;
    int writeId = nextWriteId++;
    return new Write(
        writeId,
        keyIndex,
        sessionId,
        context.getNowNanos(),
        isDelete ? null : writeId + " ".repeat(paddingBytes));
  }

  void startWrite(Write write) {
    writes.add(write);
    if (write.value != null) {
      writeIdsByValue.put(write.value, write.writeId);
    }
  }

  /** {@code version} is 0 unless the write was acknowledged. */
  void finishWrite(Write write, WriteRecord.Outcome outcome, long version) {
    write.receivedNanos = context.getNowNanos();
    write.outcome = outcome;
    write.version = version;
    acknowledgedVersions[write.keyIndex] = Math.max(acknowledgedVersions[write.keyIndex], version);
    operations.addWrite(
        new WriteRecord(
            write.sentNanos,
            write.receivedNanos,
            write.keyIndex,
            write.sessionId,
            write.writeId,
            write.value == null,
            outcome,
            version,
            write.cancelled ? MAX_DEADLINE_NANOS : 0));
    traceOperation(write, version);
    writeListener.accept(write);
  }

  void recordRead(ReadRecord read) {
    operations.addRead(read);

    traceOperation(read, read.version());
  }

  /** Returns the {@link ReadRecord#writeId} of a value that a read returned. */
  int identifyValue(@Nullable String value) {
    return value == null
        ? ReadRecord.MISSING_VALUE
        : writeIdsByValue.getOrDefault(value, ReadRecord.CORRUPT_VALUE);
  }

  /** Returns 0 unless {@code value} was committed under that key. */
  long findCommittedVersion(int keyIndex, String value) {
    return Math.max(0, commits.findVersion(keyIndex, value));
  }

  /** Returns, by key index, the highest acknowledged version, or 0. */
  long[] copyAcknowledgedVersions() {
    return acknowledgedVersions.clone();
  }

  /** Throws a {@link Violation} for the first broken promise. Call it after the run. */
  void checkHistory() {
    for (Write write : writes) {
      if (write.version == 0 && write.value != null) {
        write.version = findCommittedVersion(write.keyIndex, write.value);
      }
    }
    writes.stream()
        .collect(Collectors.groupingBy(write -> write.keyIndex))
        .values()
        .forEach(keyWrites -> WriteOrderCheck.checkWrites(keyWrites, scenario));
    HistoryChecker checker = new HistoryChecker(_ -> false, scenario.isWithinTimingAssumption());
    checker.addOperations(operations);
    List<Verdict> verdicts =
        checker.finishCheck(/* maxUnverifiedKeyCount= */ 0).findBrokenVerdicts();
    if (!verdicts.isEmpty()) {
      throw new Violation(
          verdicts.getFirst().promise().name(), verdicts.getFirst().examples().getFirst());
    }
  }

  private void traceOperation(Object operation, long version) {
    context.trace().recordValue(version);
    if (context.trace().isLogging()) {
      context.trace().logLine(operation.toString());
    }
  }
}

package dev.currant.simulation.scenario;

import dev.currant.transfer.WriteMode;
import java.util.List;

/**
 * One job of the importer in a run with servers, beside an application that writes the same keys.
 *
 * @param servers its settings of RESP clients are unused
 * @param batchRowCount replaces the importer's batch size, so that a small file has several batches
 * @param interruptions how the job's first runs end, in order
 */
public record ImportScenario(
    ServerScenario servers,
    WriteMode mode,
    InputKind inputKind,
    int rowCount,
    int batchRowCount,
    long maxRowsPerSecond,
    List<Interruption> interruptions) {
  /** The highest key indexes are in no input. */
  public static final int OTHER_KEY_COUNT = 4;

  /** The program that wrote the input. */
  public enum InputKind {
    CSV_EXPORT,
    JSON_LINES_EXPORT,
    /** CSV with further columns in any order, and some malformed rows. */
    SPREADSHEET,
    /** The output of {@code export --since}, whose deletes the job repeats. */
    CHANGE_EXPORT
  }

  /** A fault that ends one run of the job. */
  public enum Interruption {
    KILL,
    /** After the kill, every node of one shard loses its disk. */
    KILL_AND_ERASE_SHARD,
    /** The export that writes to the run's pipe is killed inside a line. */
    TRUNCATED_PIPE
  }

  @Override
  public String toString() {
    return "Import: %s of %s, rowCount=%d, batchRowCount=%d, maxRowsPerSecond=%d, %s"
        .formatted(mode, inputKind, rowCount, batchRowCount, maxRowsPerSecond, interruptions);
  }
}

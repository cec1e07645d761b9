package dev.currant.transfer;

import dev.currant.client.CurrantClient;
import dev.currant.protocol.KeyAttributes;
import dev.currant.protocol.Versions;
import dev.currant.transfer.ClusterReader.Difference;
import dev.currant.transfer.ClusterReader.KeyState;
import dev.currant.transfer.format.Cells;
import dev.currant.transfer.format.Row;
import dev.currant.transfer.format.RowReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** How many of a file's rows were compared with the cluster, and how many differ. */
public record RowComparison(long rowCount, long differenceCount) {
  /** Up to this many differences are printed in the file's order. */
  private static final int SORTED_DIFFERENCE_COUNT = 100_000;

  private static final List<Difference> DIFFERENCES = List.of(Difference.values());

  /**
   * What a row's key held.
   *
   * @param isUpdated whether its last change by a client was an atomic update that was no blind
   *     write
   */
  private record Outcome(
      long rowIndex,
      long version,
      long writeVersion,
      boolean isUpdated,
      boolean hasValue,
      Difference difference) {
    static final int ENCODED_BYTES = 3 * Long.BYTES + 3;

    static Outcome createOutcome(long rowIndex, KeyState state) {
      long writeVersion = state.metadata().writeVersion();
      return new Outcome(
          rowIndex,
          state.version(),
          writeVersion,
          state.isComplete() && state.metadata().blindWriteVersion() != writeVersion,
          state.hasValue(),
          state.difference());
    }

    static Outcome decodeOutcome(ByteBuffer buffer) {
      return new Outcome(
          buffer.getLong(),
          buffer.getLong(),
          buffer.getLong(),
          buffer.get() != 0,
          buffer.get() != 0,
          DIFFERENCES.get(buffer.get()));
    }

    byte[] encodeOutcome() {
      byte[] bytes = new byte[ENCODED_BYTES];
      ByteBuffer buffer =
          ByteBuffer.wrap(bytes).putLong(rowIndex).putLong(version).putLong(writeVersion);
      buffer.put((byte) (isUpdated ? 1 : 0)).put((byte) (hasValue ? 1 : 0));
      buffer.put((byte) DIFFERENCES.indexOf(difference));
      return bytes;
    }
  }

  /**
   * Reads each row's key, and then prints a line for each key whose last row differs. {@code
   * temporaryDirectory} needs room for the keys from the first differing row on.
   */
  public static RowComparison compareRows(
      CurrantClient client, RowReader source, Path temporaryDirectory, PrintWriter output)
      throws IOException, InterruptedException {
    ClusterReader cluster = new ClusterReader(client);
    RowReader reader = new LastRowFilter(source, Importer.BATCH_ROW_COUNT, List.of(), _ -> {});
    long rowCount = 0;
    boolean hasDifference = false;
    try (KeyPartitions outcomes = new KeyPartitions(temporaryDirectory, Outcome.ENCODED_BYTES)) {
      while (true) {
        List<Row> rows = new ArrayList<>();
        reader.readRows(RowSender.READ_BATCH_ROW_COUNT, rows);
        if (rows.isEmpty()) {
          return new RowComparison(rowCount, printDifferences(outcomes, output));
        }
        List<KeyState> results = cluster.readKeys(rows);
        for (int index = 0; index < rows.size(); index++, rowCount++) {
          KeyState current = results.get(index);
          if (!current.isComplete()
              && rows.get(index).attributes().sequence() != KeyAttributes.NO_SEQUENCE) {
            throw new IllegalStateException(
                "a node of release 0.3.0 does not report sequence numbers; compare this file once all nodes are upgraded");
          }
          hasDifference |= !current.equalsRow();
          if (hasDifference) {
            Outcome outcome = Outcome.createOutcome(rowCount, current);
            outcomes.addKey(rows.get(index).key(), outcome.encodeOutcome());
          }
        }
      }
    }
  }

  /** Returns the number of lines. */
  private static long printDifferences(KeyPartitions outcomes, PrintWriter output)
      throws IOException {
    long differenceCount = 0;
    Map<Long, String> linesByRowIndex = new TreeMap<>();
    for (int index = 0; index < KeyPartitions.PARTITION_COUNT; index++) {
      Map<String, Outcome> lastOutcomes = new HashMap<>();
      outcomes.visitPartition(
          index, (key, payload) -> lastOutcomes.put(key, Outcome.decodeOutcome(payload)));
      lastOutcomes.forEach(
          (key, outcome) -> {
            if (outcome.difference() != Difference.NONE) {
              String quotedKey = Cells.quoteBytes(key.getBytes(StandardCharsets.ISO_8859_1));
              linesByRowIndex.put(
                  outcome.rowIndex(), quotedKey + " " + describeDifference(outcome));
            }
          });
      if (linesByRowIndex.size() > SORTED_DIFFERENCE_COUNT
          || index == KeyPartitions.PARTITION_COUNT - 1) {
        linesByRowIndex.values().forEach(output::println);
        differenceCount += linesByRowIndex.size();
        linesByRowIndex.clear();
      }
    }
    return differenceCount;
  }

  private static String describeDifference(Outcome outcome) {
    if (!Versions.isWritten(outcome.writeVersion())) {
      return "is missing";
    }
    String part =
        switch (outcome.difference()) {
          case DEADLINE -> "another deadline";
          case SEQUENCE -> "another sequence number";
          case NONE, VALUE -> "another value";
        };
    if (Versions.isBackfill(outcome.writeVersion())) {
      return outcome.hasValue() ? "was backfilled with " + part : "was backfilled, and has expired";
    }
    String change =
        "at "
            + Instant.ofEpochSecond(0, outcome.writeVersion())
            + (outcome.isUpdated() ? " by an atomic update" : "");
    if (outcome.hasValue() || outcome.difference() == Difference.SEQUENCE) {
      return "got " + part + " " + change;
    }
    return outcome.version() == outcome.writeVersion()
        ? "was deleted " + change
        : "has expired or was deleted; it was last changed " + change;
  }
}

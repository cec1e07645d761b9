package dev.currant.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.CurrantClient;
import dev.currant.protocol.Limits;
import dev.currant.transfer.format.Row;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowComparisonTest {
  @Test
  void comparesOnlyTheLastRowOfEachKey(@TempDir Path directory) throws Exception {
    Queue<Row> rows =
        new ArrayDeque<>(List.of(createRow("a", "2"), createRow("b", "1"), createRow("c", "2")));
    rows.addAll(Collections.nCopies(Importer.BATCH_ROW_COUNT, createRow("d", "1")));
    rows.addAll(List.of(createRow("a", "1"), createRow("c", "3"), createRow("b", "2")));
    StringWriter output = new StringWriter();
    try (MockNode node = new MockNode(false);
        CurrantClient client = CurrantClient.connect(node.getAddress())) {
      List.of("a", "b", "d").forEach(key -> node.backfillValue(key, "1"));
      RowComparison comparison =
          RowComparison.compareRows(client, rows::poll, directory, new PrintWriter(output));
      assertThat(comparison.differenceCount()).isEqualTo(2);
    }
    assertThat(output.toString().lines())
        .containsExactly("'c' is missing", "'b' was backfilled with another value");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DEADLINE", "BUSY"})
  void readsNoMoreKeysAtOnceThanFitIntoABatchAtTheLargestValueSize(
      String errorCode, @TempDir Path directory) throws Exception {
    Queue<Row> rows = new ArrayDeque<>();
    for (int index = 0; index < 2100; index++) {
      rows.add(createRow("key" + index, "1"));
    }
    try (MockNode node = new MockNode(false);
        CurrantClient client = CurrantClient.connect(node.getAddress())) {
      node.setValue("key2099", "1");
      node.largeReadErrorCode = errorCode;
      node.maxTimelyKeyCount = 100;

      RowComparison comparison =
          RowComparison.compareRows(
              client, rows::poll, directory, new PrintWriter(new StringWriter()));

      assertThat(comparison.differenceCount()).isEqualTo(2099);
      assertThat(node.maxReadKeyCount.get() * Limits.MAX_VALUE_BYTES).isLessThan(256L << 20);
    }
  }

  private static Row createRow(String key, String value) {
    return new Row(key.getBytes(UTF_8), value.getBytes(UTF_8));
  }
}

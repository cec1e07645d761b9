package dev.currant.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.transfer.format.Row;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepeatedKeyFinderTest {
  @Test
  void findsRepetitionsAmongMoreKeysThanFitInMemory(@TempDir Path parent) throws IOException {
    Path directory = parent.resolve("keys");
    Iterator<Row> rows =
        IntStream.concat(IntStream.range(0, 2_000_000), IntStream.of(7, 1_999_999, 7))
            .mapToObj(index -> new Row(("product:" + index).getBytes(UTF_8), new byte[0]))
            .iterator();
    try (RepeatedKeyFinder finder =
        new RepeatedKeyFinder(() -> rows.hasNext() ? rows.next() : null, directory)) {
      int rowCount = 0;
      while (finder.readRow() != null) {
        rowCount++;
      }
      RepeatedKeyFinder.Report report = finder.findRepeatedKeys();
      assertThat(rowCount).isEqualTo(2_000_003);
      assertThat(report.keyCount()).isEqualTo(2);
      assertThat(report.replacedRowCount()).isEqualTo(3);
      assertThat(report.examples())
          .containsExactlyInAnyOrder("'product:7' (3 rows)", "'product:1999999' (2 rows)");
    }
    assertThat(directory).isEmptyDirectory();
  }
}

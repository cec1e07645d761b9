package dev.currant.transfer.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.protocol.HashCodec;
import dev.currant.protocol.KeyAttributes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Hashes and other attributes in CSV and JSON Lines. */
class HashFormatTest {
  private final List<String> badRows = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();
  private final InputListener listener =
      new InputListener() {
        @Override
        public void reportBadRow(long lineNumber, String cause) {
          badRows.add(cause);
        }

        @Override
        public void reportWarning(long lineNumber, String message) {
          warnings.add(message);
        }
      };

  /** Bug 1508. The third to sixth rows are as release 0.3.0 exported them. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          JSONL | {"key":"k","value":{"f":"base64:dGV4dA=="},"encoding":"hash"}            | base64:dGV4dA== | 0
          JSONL | {"key":"k","value":{"f":"base64:?"},"encoding":"hash"}                   | base64:?        | 0
          JSONL | {"key":"k","value":{"f":"base64:/w==","g":"😀"},"encoding":"hash"}       | ÿ               | 1
          JSONL | {"key":"k","value":{"f":"base64:YmFzZTY0Og=="},"encoding":"hash sequence=1"} | base64:     | 1
          JSONL | {"key":"k","value":{"f":"base64:/w=="},"encoding":"hash","version":"18f93a61c2d40e71","deleted":false} | ÿ | 3
          CSV   | k,"{""f"":""base64:/w==""}",hash                                         | ÿ               | 1
          JSONL | {"key": "k", "value": {"f": "base64:/w=="}, "encoding": "hash"}          | base64:/w==     | 1
          JSONL | {"key":"k","value":"{\\"f\\":\\"base64:/w==\\"}","encoding":"hash"}      | base64:/w==     | 1
          CSV   | k,"{""f"": ""base64:/w==""}",hash                                        | base64:/w==     | 1
          JSONL | {"key": "k", "value": {"f": "base64:dGV4dA=="}, "encoding": "base64 hash"} | text          | 0
          """)
  void decodesAFieldOnlyWithTheEncodingWordOrInAnEarlierExport(
      FileFormat format, String line, String expectedValue, int warningCount) throws IOException {
    String text = (format == FileFormat.CSV ? CsvRowWriter.HEADER_LINE : "") + line + "\r\n";

    Row row = readRows(format, text.getBytes(UTF_8)).getFirst();

    assertThat(HashCodec.decodeFields(row.value()).get(new byte[] {'f'}))
        .asString(ISO_8859_1)
        .isEqualTo(expectedValue);
    assertThat(warnings).hasSize(warningCount);
  }

  /** Bugs 1508 and 1582. Names made of "Ab" and "BA" have equal hashes in Jackson. */
  @ParameterizedTest
  @EnumSource(names = {"CSV", "JSONL"})
  void readsEveryExportedHashExactly(FileFormat format) throws IOException {
    SortedMap<byte[], byte[]> fields = HashCodec.createFieldMap();
    fields.put("n".repeat(60_000).getBytes(UTF_8), "base64:dGV4dA==".getBytes(UTF_8));
    for (int bits = 4096; bits < 8192; bits++) {
      String name = Integer.toBinaryString(bits).replace("0", "Ab").replace("1", "BA");
      fields.put(name.getBytes(UTF_8), new byte[] {-1});
    }
    Row row =
        new Row(new byte[] {'k'}, HashCodec.encodeFields(fields), KeyAttributes.parseText("hash"));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    RowWriter writer = format.createWriter(output);
    writer.writeRow(row);
    writer.finishFile();

    assertThat(readRows(format, output.toByteArray()))
        .usingRecursiveFieldByFieldElementComparator()
        .containsExactly(row);
    assertThat(output.toString(UTF_8)).contains("base64 hash");
    assertThat(warnings).isEmpty();
  }

  @Test
  void acceptsAttributesWithoutALastLineEndingUnlessTheFileMayBeAnExport() throws IOException {
    String text = "key,value,encoding\nk,v,deadline=1900000000000";
    assertThat(readRows(FileFormat.CSV, text.getBytes(UTF_8)))
        .extracting(row -> row.attributes().deadlineMillis())
        .containsExactly(1_900_000_000_000L);

    assertThat(readRows(FileFormat.CSV, text.replace("\n", "\r\n").getBytes(UTF_8))).isEmpty();
    assertThat(badRows).singleElement().asString().contains("add a line ending");
  }

  private List<Row> readRows(FileFormat format, byte[] file) throws IOException {
    RowReader reader =
        format.createReader(
            new ByteArrayInputStream(file), new ReadOptions(null, false, null), listener);
    List<Row> rows = new ArrayList<>();
    reader.readRows(Integer.MAX_VALUE, rows);
    return rows;
  }
}

package dev.currant.transfer.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.protocol.Limits;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class TextFormatTest {
  private static final ReadOptions DEFAULT_OPTIONS = new ReadOptions(null, false, null);
  private static final ReadOptions ID_OPTIONS = new ReadOptions("id", false, null);

  private final List<String> badRows = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();
  private final InputListener listener =
      new InputListener() {
        @Override
        public void reportBadRow(long lineNumber, String cause) {
          badRows.add(lineNumber + ": " + cause);
        }

        @Override
        public void reportWarning(long lineNumber, String message) {
          warnings.add(lineNumber + ": " + message);
        }
      };

  @ParameterizedTest
  @ValueSource(
      strings = {
        "key,value\na,1\nb,\"x\ny\"\n",
        "\ufeffKEY;Value\r\na;1\r\n;\r\n\r\nb;\"x\ny\"",
        "\"Prices\" of 2027, final\n,,\n\n Value ,key,\n1,a,\n  \n\"x\ny\",b,\n",
        "sep=;\rkey;value\ra;1\rb;\"x\ny\"\r",
        "\"key\"\t\"value\"\n\"a\"\t\"1\"\nb\t\"x\ny\"\n"
      })
  void readsSpreadsheetCsv(String text) throws IOException {
    assertThat(readText(FileFormat.CSV, text, DEFAULT_OPTIONS)).containsExactly("a=1", "b=x\ny");
    assertThat(badRows).isEmpty();
  }

  @Test
  void warnsOfSumRowsAndRepeatedHeaders() throws IOException {
    String text = "Key,Value\nTotal,1\nTOTAL,2\nKey,Value\ntotal:1,3\n";
    assertThat(readText(FileFormat.CSV, text, DEFAULT_OPTIONS)).hasSize(3);
    assertMessages(
        warnings,
        "2: imported, but the key 'Total'",
        "3: imported, but the key 'TOTAL'",
        "4: skipped a repeated header");
  }

  @Test
  void reportsEachBadCsvRowWithItsLineNumber() throws IOException {
    String text =
        "Title\nkey,value,encoding\na,\"1\n2\"\nshort\nb,2,,extra\n,3\nc ,4\nd,caf\u00e9\ne,base64:!,base64\nf,5,hex\n"
            + "k".repeat(1025)
            + ",6\ng,"
            + "v".repeat((1 << 20) + 1)
            + "\nh, 7\n";
    assertThat(
            readRows(FileFormat.CSV, text.getBytes(ISO_8859_1), DEFAULT_OPTIONS).stream()
                .map(TextFormatTest::formatRow))
        .containsExactly("a=1\n2", "h= 7");
    assertMessages(
        badRows,
        "5: the row has 1 cells",
        "6: cell 4",
        "7: the key is empty",
        "8: the key 'c '",
        "9: the text is not valid UTF-8",
        "10: the value is not valid base64",
        "11: encoding is 'hex'",
        "12: the key has 1025 bytes",
        "13: the value has 1048577 bytes");
    assertMessages(warnings, "1: skipped above the header: 'Title'", "14: white space");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "key,value\na,1\nb,\"2\nc,3\n",
        "key,value\na,1\nb,\"2\nc,\"3\"\n",
        "\nkey,value\nb,\"2\"x\n"
      })
  void stopsAtMisplacedQuote(String text) {
    assertThatThrownBy(() -> readText(FileFormat.CSV, text, DEFAULT_OPTIONS))
        .hasMessageStartingWith("line 3: a quote");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\t", ",", ";", "|"})
  void neverMergesRowsBetweenTwoLiteralQuotes(String separator) throws IOException {
    for (int opening = 0; opening < 9; opening++) {
      for (int closing = opening / 3 * 3 + 3; closing < 12; closing++) {
        StringBuilder text = new StringBuilder(String.join(separator, "id", "title", "price\n"));
        for (int index = 0; index < 12; index++) {
          text.append(index == opening ? "\"" : "").append(index);
          text.append(index == closing ? "\"" : "").append(index % 3 == 2 ? "\n" : separator);
        }
        assertThatThrownBy(() -> readText(FileFormat.CSV, text.toString(), ID_OPTIONS))
            .hasMessageStartingWith("line " + (2 + opening / 3) + ": a quote")
            .hasMessageContaining("--quoting none");
        assertThat(
                readText(
                    FileFormat.CSV, text.toString(), new ReadOptions("id", false, Quoting.NONE)))
            .hasSize(4);
      }
    }
  }

  @Test
  void readsCellsThatSpanLines() throws IOException {
    assertThat(readText(FileFormat.CSV, "id,address,n\n1,\"Main St\nTown, IL\",2\n", ID_OPTIONS))
        .containsExactly("1={\"address\":\"Main St\\nTown, IL\",\"n\":\"2\"}");
    assertThat(
            readText(
                FileFormat.CSV,
                "key,value\na,\"{\n\"\"b\"\": 1,\n\"\"c\"\": 2}\"",
                DEFAULT_OPTIONS))
        .containsExactly("a={\n\"b\": 1,\n\"c\": 2}");
    assertThat(
            readText(
                FileFormat.CSV,
                "key,value\na,\"1\nb,2\"",
                new ReadOptions(null, false, Quoting.DOUBLE)))
        .containsExactly("a=1\nb,2");
  }

  @Test
  void detectsUnquotedTsv() throws IOException {
    assertThat(readText(FileFormat.CSV, "key\tvalue\na\t\"Oak\" desk\nb\t9\"\n", DEFAULT_OPTIONS))
        .containsExactly("a=\"Oak\" desk", "b=9\"");
    assertThatThrownBy(
            () ->
                readText(
                    FileFormat.CSV, "key\tvalue\na\t\"Oak\" desk\nb\t\"9\"\n", DEFAULT_OPTIONS))
        .hasMessageContainingAll("line 2: a quote", "--quoting none");
  }

  @Test
  void detectsBackslashEscapesAcrossBufferBoundaries() throws IOException {
    String line = "k,\"{\\\"p\\\":\\\"1,\\n\\\\\\\"}\"\n";
    assertThat(readText(FileFormat.CSV, "key,value\n" + line.repeat(70_000), DEFAULT_OPTIONS))
        .hasSize(70_000)
        .allMatch("k={\"p\":\"1,\\n\\\"}"::equals);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\ufeffid,n", "\ufeff\"id\",\"n\"", "ID, n,"})
  void skipsHeaderOfAppendedFile(String header) throws IOException {
    assertThat(readText(FileFormat.CSV, "id,n\na,1\n" + header + "\nb,2\n", ID_OPTIONS))
        .containsExactly("a={\"n\":\"1\"}", "b={\"n\":\"2\"}");
    assertThat(badRows).isEmpty();
  }

  @Test
  void misreadsNoAppendedFile() throws IOException {
    assertThatThrownBy(() -> readText(FileFormat.CSV, "id,n\na,1\nn,id\n2,b\n", ID_OPTIONS))
        .hasMessageStartingWith("line 3: the header is repeated with its columns in another order");
    assertThat(readText(FileFormat.JSONL, "{\"id\":1}\n\ufeff{\"id\":2}", ID_OPTIONS))
        .containsExactly("1={}", "2={}");
    assertThat(readText(FileFormat.CSV, "id,n\n\ufeffa,1\n", ID_OPTIONS)).isEmpty();
    assertMessages(badRows, "2: the row starts with a byte-order mark");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[\n{\"id\":1,\"t\":[2]},\n{\"id\":3}\n]\n",
        "\ufeff [{\"id\":1,\"t\":[2]}][{\"id\":3}]",
        "{\r\n  \"id\": 1,\r\n  \"t\": [2]\r\n}\r\n{\r\n  \"id\": 3\r\n}"
      })
  void readsJsonArraysAndIndentedObjects(String text) throws IOException {
    assertThat(readText(FileFormat.JSONL, text, ID_OPTIONS))
        .containsExactly("1={\"t\":[2]}", "3={}");
    assertThat(badRows).isEmpty();
  }

  /** Bug 2345. */
  @Test
  void indentedObjectEndsJsonLines() {
    String text = "{\"id\": 1}\n{\n  \"id\": 2,\n  \"parts\": [\n    {\"id\": 1}\n  ]\n}\n";

    assertThatThrownBy(() -> readText(FileFormat.JSONL, text, ID_OPTIONS))
        .hasMessageStartingWith("line 3: an object continues here");
  }

  @Test
  void reportsBadArrayElementsAndTruncation() throws IOException {
    assertThat(
            readText(
                FileFormat.JSONL,
                "[{\"id\":{\"id\":1}},\n[{\"id\":2}],\n{},\n{\"id\":3}]",
                ID_OPTIONS))
        .containsExactly("3={}");
    assertMessages(badRows, "1: the key must be", "2: the element is not", "3: the object has no");
    assertThatThrownBy(() -> readText(FileFormat.JSONL, "[{\"id\":1},\n{\"id\":2}", ID_OPTIONS))
        .hasMessageStartingWith("line 2: the JSON is invalid");
    assertThatThrownBy(
            () ->
                readRows(
                    FileFormat.JSONL, "[{\"id\":\"\u00e9\"}]".getBytes(ISO_8859_1), ID_OPTIONS))
        .hasMessageContaining("not valid UTF-8");
  }

  @ParameterizedTest
  @EnumSource
  void namesUnsupportedFormats(FileFormat format) throws IOException {
    ByteArrayOutputStream gzip = new ByteArrayOutputStream();
    new GZIPOutputStream(gzip).close();
    ByteArrayOutputStream workbook = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(workbook)) {
      zip.putNextEntry(new ZipEntry("xl/workbook.xml"));
    }
    ByteArrayOutputStream backup = new ByteArrayOutputStream();
    new BackupWriter(backup).finishFile();
    Map.of(
            "gzip",
            gzip.toByteArray(),
            "xlsx",
            workbook.toByteArray(),
            "backup",
            backup.toByteArray(),
            "UTF-16",
            "key,value".getBytes(UTF_16))
        .forEach(
            (name, file) ->
                assertThatThrownBy(() -> readRows(format, file, DEFAULT_OPTIONS))
                    .hasMessageContainingAll("the file is", name));
  }

  @Test
  void readsKeysWithoutValues() throws IOException {
    ReadOptions options = new ReadOptions(null, false, null, true);
    assertThat(readText(FileFormat.CSV, "Key\na\n\"b,c\"\n", options))
        .containsExactly("a=", "b,c=");
    assertThat(readText(FileFormat.CSV, "key,value,encoding\nbase64:YQ==,1,base64\n", options))
        .containsExactly("a=");
    assertThat(
            readText(
                FileFormat.JSONL,
                "{\"key\":1,\"value\":null}\n{\"key\":2,\"deleted\":false}",
                options))
        .containsExactly("1=");
    assertThat(readKeyList("\ufeff{shop}:1\r\n\r\nb,c\r\nd \r\n", false))
        .containsExactly("{shop}:1=", "b,c=");
    assertMessages(badRows, "2: the field 'deleted' is false", "4: the key 'd '");
    assertThat(warnings).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Key", "id,title", "\"a\"", "{\"key\":1}"})
  void refusesKeyListThatMayBeAnotherFormat(String line) throws IOException {
    assertThatThrownBy(() -> readKeyList(line, false)).hasMessageContainingAll("line 1", "--lines");
    assertThat(readKeyList(line, true)).containsExactly(line + "=");
  }

  @Test
  void refusesAmbiguousHeaders() {
    assertThatThrownBy(() -> readText(FileFormat.CSV, "a,1\u001b\nb,2\n", DEFAULT_OPTIONS))
        .hasMessageContainingAll("no header with the columns key and value", "'a,1'");
    assertThatThrownBy(() -> readText(FileFormat.CSV, "key,value,Value\n", DEFAULT_OPTIONS))
        .hasMessageContaining("'Value' twice");
  }

  @Test
  void buildsJsonObjectsAroundTheKeyColumn() throws IOException {
    ReadOptions options = new ReadOptions("sku", true, null);
    assertThat(
            readText(
                FileFormat.CSV, "SKU\nName;SKU;Price\n\"\u00e9 \"\"x\"\"\"; 007 ;1,50\n", options))
        .containsExactly("007={\"Name\":\"\u00e9 \\\"x\\\"\",\"Price\":\"1,50\"}");
    assertThat(
            readText(
                FileFormat.JSONL,
                "{\"p\": 0.10000000000000000001, \"Sku\": 7, \"t\": [1e3, {\"a\": null}]}",
                options))
        .containsExactly("7={\"p\":0.10000000000000000001,\"t\":[1e3,{\"a\":null}]}");
  }

  @Test
  void reportsEachBadJsonLineWithItsLineNumber() throws IOException {
    String text =
        String.join(
            "\r\n",
            "\ufeff{\"Key\": \"a\", \"value\": {\"n\": 1.50}, \"note\": 1}",
            " ",
            "{\"key\": \"b\", \"value\": ",
            "[1]",
            "{\"key\": \"c\"}",
            "{\"key\": \"d\", \"value\": null}",
            "{\"key\": \"e\", \"value\": \"\\ud800\"}",
            "{\"key\": \"f\", \"key\": \"g\", \"value\": 1}",
            "{\"key\": \"h\", \"value\": 1} {}",
            "x".repeat(Cells.MAX_RECORD_BYTES + 1),
            "{\"key\": 5, \"value\": true}");
    assertThat(readText(FileFormat.JSONL, text, DEFAULT_OPTIONS))
        .containsExactly("a={\"n\":1.50}", "5=true");
    assertMessages(
        badRows,
        "3: the line is not one valid",
        "4: the line is not a JSON object",
        "5: the object has no field 'value'",
        "6: the field 'value' is null",
        "7: the field 'value'",
        "8: the field 'key' occurs twice",
        "9: the line has more",
        "10: the line exceeds");
    assertMessages(warnings, "1: the field 'note' is not imported");
  }

  @ParameterizedTest
  @EnumSource
  void roundTripsEveryByteSequence(FileFormat format) throws IOException {
    String[] fragments = {
      "",
      " ",
      "\t",
      "\r",
      "\n",
      "\"",
      ",",
      ";",
      "=",
      "+",
      "-",
      "@",
      "'",
      "#",
      "\\",
      "\0",
      "base64:",
      "1",
      "key",
      "\u00e9",
      "\ufeff",
      "\u2028",
      "\ud83c\udf47"
    };
    Random random = new Random(5);
    Supplier<byte[]> generator =
        () -> {
          byte[] bytes = new byte[random.nextInt(6)];
          random.nextBytes(bytes);
          return random.nextInt(8) == 0
              ? bytes
              : random
                  .ints(bytes.length, 0, fragments.length)
                  .mapToObj(index -> fragments[index])
                  .collect(Collectors.joining())
                  .getBytes(UTF_8);
        };
    List<Row> rows =
        new ArrayList<>(
            Stream.generate(() -> new Row(generator.get(), generator.get()))
                .limit(20_000)
                .toList());
    rows.add(new Row(new byte[Limits.MAX_KEY_BYTES], new byte[Limits.MAX_VALUE_BYTES]));
    rows.add(new Row(new byte[] {'q'}, "\"".repeat(Limits.MAX_VALUE_BYTES).getBytes(UTF_8)));
    byte[] file = writeRows(format, rows);
    assertThat(
            readRows(format, file, DEFAULT_OPTIONS).stream()
                .map(TextFormatTest::formatRow)
                .toList())
        .isEqualTo(rows.stream().map(TextFormatTest::formatRow).toList());
    assertThat(badRows).isEmpty();
    assertThat(warnings).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"=1+1", "+A1", "-2+3", "@SUM(A1)", " =1", "\t1", "\r=1", "a;=1"})
  void encodesCellsThatCouldBeFormulas(String text) throws IOException {
    byte[] bytes = text.getBytes(UTF_8);
    String cell = "base64:" + Base64.getEncoder().encodeToString(bytes);
    List<Row> rows =
        List.of(new Row(bytes, bytes), new Row("a-b".getBytes(UTF_8), "-1.5".getBytes(UTF_8)));
    assertThat(new String(writeRows(FileFormat.CSV, rows), UTF_8).lines())
        .containsExactly("key,value,encoding", cell + "," + cell + ",base64", "a-b,-1.5,");
  }

  @ParameterizedTest
  @EnumSource
  void returnsOnlyCompleteRowsOfATruncatedExport(FileFormat format) throws IOException {
    List<Row> rows =
        Stream.of("a=12345", "@b=1", "c=@2", "d=x\"y,\nz", "key=value")
            .map(text -> text.split("=", 2))
            .map(cells -> new Row(cells[0].getBytes(UTF_8), cells[1].getBytes(UTF_8)))
            .toList();
    List<String> expectedRows = rows.stream().map(TextFormatTest::formatRow).toList();
    String text = new String(writeRows(format, rows), UTF_8);
    for (int length = text.indexOf('\n'); length < text.length(); length++) {
      try {
        assertThat(readText(format, text.substring(0, length), DEFAULT_OPTIONS))
            .isSubsetOf(expectedRows);
      } catch (IllegalArgumentException exception) {
        assertThat(exception).hasMessageEndingWith("were not read");
      }
    }
    assertThat(readText(format, text.strip(), DEFAULT_OPTIONS)).isEqualTo(expectedRows);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r", "\r\n"})
  void readsLastRowWithoutEncodingIfItHasALineEnding(String lineEnding) throws IOException {
    assertThat(readText(FileFormat.CSV, "key,value,encoding\na,1" + lineEnding, DEFAULT_OPTIONS))
        .containsExactly("a=1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,quantity,price",
        "id,quantity,cost",
        "price,ID,quantity",
        "sku,stock,price",
        "id,stock",
        "ID,quantity,cost",
        "id,size,price,stock"
      })
  void stopsAtAppendedHeaderWithOtherColumns(String header) {
    assertThatThrownBy(
            () ->
                readText(
                    FileFormat.CSV,
                    "id,price,stock\na,5,100\n" + header + "\nb,200,7\n",
                    ID_OPTIONS))
        .hasMessageStartingWith("line 3: this may be a header with other columns than line 1");
  }

  @Test
  void stopsAtAppendedHeaderWithHalfOfTheNames() {
    assertThatThrownBy(
            () ->
                readText(
                    FileFormat.CSV,
                    "id,price,stock,name\na,5,9,x\nitem,stock,price,title\n",
                    ID_OPTIONS))
        .hasMessageStartingWith("line 3: this may be a header");
  }

  @Test
  void readsCellsThatEqualAColumnName() throws IOException {
    assertThat(readText(FileFormat.CSV, "id,state\n1,IL\n2,ID\nID,x\n3,state\n", ID_OPTIONS))
        .hasSize(4);
    assertThat(readText(FileFormat.CSV, "key,value\nkey,1\n", DEFAULT_OPTIONS))
        .containsExactly("key=1");
    assertMessages(warnings, "3: a cell names the key column", "2: a cell names the key column");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,name,country\nseller:1,Budi,ID\nseller:2,Anna,DE\n",
        "id,en,de\ncart,Cart,Warenkorb\nlocale,en,de\n",
        "id,name\nHI,Hawaii\nID,Idaho\n",
        "id,name,population\nHU,Hungary,9\nID,Indonesia,281\n",
        "id,name,type,label\n1,email,text,E-mail\n2,name,text,Label\n"
      })
  void readsDataThatResemblesAHeader(String text) throws IOException {
    assertThat(readText(FileFormat.CSV, text, ID_OPTIONS)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,price,stock\na,5,100\nitem,quantity,price\n",
        "id,price,stock\na,5,100\nsku,price,stock\n",
        "id,name\na1,lamp\nID,seller\n",
        "id,name,city,phone\na,Al,Rome,1\nname,id,city,phone1\n",
        "id,name,city,phone\na,Al,Rome,1\nname,sku,city,phone1\n",
        "id,name,city\n1,Al,Rome\nphone1,id,name\n",
        "id,2026,2027\na,1,2\nID,2027,2028\n",
        ",id,price\n0,a,5\nid,price,\n"
      })
  void stopsAtAppendedHeaderWithFewOrShiftedNames(String text) {
    assertThatThrownBy(() -> readText(FileFormat.CSV, text, ID_OPTIONS))
        .hasMessageContainingAll("line 3", "header");
  }

  /** Known issue: see journal/bug-39-joined-file-with-other-columns.md. */
  @Test
  void expectedFailureMisjudgesAmbiguousLines() throws IOException {
    List<String> rows = readText(FileFormat.CSV, "id,price\na,5\nitem,stock\nb,200\n", ID_OPTIONS);
    assertThatThrownBy(() -> assertThat(rows).doesNotContain("b={\"price\":\"200\"}"))
        .isInstanceOf(AssertionError.class);
    assertThatThrownBy(
            () -> readsDataThatResemblesAHeader("id,language\nhu,Hungarian\nid,Indonesian\n"))
        .hasMessageStartingWith("line 3: this may be a header");
    assertThat(readText(FileFormat.CSV, "id,price\na,5\nid;price, net\nb;1,5\n", ID_OPTIONS))
        .contains("b;1={\"price\":\"5\"}");
  }

  /** Known issue: see journal/bug-38-truncated-export-is-imported.md. */
  @Test
  void expectedFailureAcceptsExportThatWasCutBetweenRows() throws IOException {
    assertThat(readText(FileFormat.CSV, "key,value,encoding\r\na,1,\r\n", DEFAULT_OPTIONS))
        .hasSize(1);
    assertThatThrownBy(() -> assertThat(badRows).isNotEmpty()).isInstanceOf(AssertionError.class);
  }

  @Test
  void stopsAtAppendedHeaderWithAnotherSeparator() throws IOException {
    assertThatThrownBy(
            () -> readText(FileFormat.CSV, "id,price\na,1\nID;price\nb;2,5\n", ID_OPTIONS))
        .hasMessageStartingWith("line 3: this may be a header with another separator");
    assertThat(readText(FileFormat.CSV, "key,value\nkey;value,1\na;b\nc,2\n", DEFAULT_OPTIONS))
        .containsExactly("key;value=1", "c=2");
  }

  @Test
  void refusesTextInAnUnnamedColumnAfterANamedOne() throws IOException {
    assertThat(
            readText(FileFormat.CSV, "key,value,,note\nj,hello, world,\nk,1,,x\n", DEFAULT_OPTIONS))
        .containsExactly("k=1");
    assertMessages(badRows, "2: cell 3");
  }

  @Test
  void takesNoTitleForTheHeader() throws IOException {
    assertThat(readText(FileFormat.CSV, "Sorted by:,ID\nYear:,2027\nid,n\na,1\n", ID_OPTIONS))
        .containsExactly("a={\"n\":\"1\"}");
    assertThat(readText(FileFormat.CSV, "n:,id\n1,a\nn:,id\n2,b\n", ID_OPTIONS)).hasSize(2);
    assertThatThrownBy(() -> readText(FileFormat.CSV, "Sorted by,ID\n\nid,n\na,1\n", ID_OPTIONS))
        .hasMessageContainingAll("line 3", "if it is a title");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ",key,value\n0,a,1\n1,b,2\n",
        "\"\",\"key\",\"value\"\n\"1\",\"a\",1\n\"2\",\"b\",2\n"
      })
  void skipsUnnamedIndexColumn(String text) throws IOException {
    assertThat(readText(FileFormat.CSV, text + "2,c,1,50\n", DEFAULT_OPTIONS))
        .containsExactly("a=1", "b=2");
    assertMessages(warnings, "1: column 1 has no name");
    assertMessages(badRows, "4: cell 4");
  }

  @Test
  void trimsWhiteSpaceBeforeQuotes() throws IOException {
    String text = "\"key\", \"value\"\n \"a\", \" 9\"\"\" \nb, \"\"\nc, \"x\nd, \"x\"\"\ne, \"\n";
    assertThat(readText(FileFormat.CSV, text, new ReadOptions(null, true, null)))
        .containsExactly("a= 9\"", "b=");
    assertMessages(
        badRows, "4: white space precedes", "5: white space precedes", "6: white space precedes");
    assertThat(
            readText(
                FileFormat.CSV, "key,value\na, \"1\"\n", new ReadOptions(null, true, Quoting.NONE)))
        .containsExactly("a=\"1\"");
  }

  @ParameterizedTest
  @EnumSource
  void decodesTheKeyColumnOfAnExport(FileFormat format) throws IOException {
    byte[] key = "@seller".getBytes(UTF_8);
    byte[] file = writeRows(format, List.of(new Row(key, key)));
    for (boolean keysOnly : List.of(false, true)) {
      assertThat(
              readRows(format, file, new ReadOptions("key", false, null, keysOnly))
                  .getFirst()
                  .key())
          .isEqualTo(key);
    }
    assertThat(readText(FileFormat.CSV, "id,encoding\na,mp3\n", ID_OPTIONS))
        .containsExactly("a={\"encoding\":\"mp3\"}");
  }

  @Test
  void deletesNoWrittenKeyOfAChangeExport() throws IOException {
    ReadOptions options = new ReadOptions("key", false, null, true);
    assertThat(
            readText(
                FileFormat.JSONL,
                "{\"key\":1,\"deleted\":true}\n{\"key\":2,\"deleted\":false}",
                options))
        .containsExactly("1=");
    assertThat(readText(FileFormat.CSV, "key,deleted\n1,TRUE\n2,FALSE\n", options))
        .containsExactly("1=");
    assertMessages(badRows, "2: the field 'deleted' is false", "3: the field 'deleted' is false");
    assertThatThrownBy(
            () ->
                readText(FileFormat.CSV, ",Key,value,encoding,version,deleted\n", DEFAULT_OPTIONS))
        .hasMessageContaining("mixes writes with deletes");
  }

  private static void assertMessages(List<String> messages, String... expectedPrefixes) {
    assertThat(messages)
        .zipSatisfy(
            List.of(expectedPrefixes), (message, prefix) -> assertThat(message).startsWith(prefix));
  }

  private static byte[] writeRows(FileFormat format, List<Row> rows) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    RowWriter writer = format.createWriter(output);
    for (Row row : rows) {
      writer.writeRow(row.key(), row.value());
    }
    writer.finishFile();
    return output.toByteArray();
  }

  @Test
  void treatsNoBreakSpaceAroundAKeyAsWhiteSpaceExceptInExports() throws IOException {
    String text = "key\u00a0,value\n\u00a0 a\u00a0,1\nvoilà,2\n";
    assertThat(readText(FileFormat.CSV, text, new ReadOptions(null, true, null)))
        .containsExactly("a=1", "voilà=2");
    assertThat(readText(FileFormat.CSV, "key,value,encoding\na\u00a0,1,\n", DEFAULT_OPTIONS))
        .containsExactly("a\u00a0=1");

    assertThat(readText(FileFormat.CSV, text, DEFAULT_OPTIONS)).containsExactly("voilà=2");
    assertThat(readKeyList("a\u00a0\nb\n", true)).containsExactly("b=");
    assertThat(badRows).hasSize(2).allMatch(message -> message.contains("white space"));
  }

  private List<String> readText(FileFormat format, String text, ReadOptions options)
      throws IOException {
    return readRows(format, text.getBytes(UTF_8), options).stream()
        .map(row -> new String(formatRow(row).getBytes(ISO_8859_1), UTF_8))
        .toList();
  }

  private List<Row> readRows(FileFormat format, byte[] file, ReadOptions options)
      throws IOException {
    return readRows(format.createReader(new ByteArrayInputStream(file), options, listener));
  }

  private Stream<String> readKeyList(String text, boolean isFormatKnown) throws IOException {
    ByteArrayInputStream input = new ByteArrayInputStream(text.getBytes(UTF_8));
    return readRows(new KeyListReader(input, isFormatKnown, false, listener)).stream()
        .map(TextFormatTest::formatRow);
  }

  private static List<Row> readRows(RowReader reader) throws IOException {
    List<Row> rows = new ArrayList<>();
    for (Row row = reader.readRow(); row != null; row = reader.readRow()) {
      rows.add(row);
    }
    return rows;
  }

  private static String formatRow(Row row) {
    return new String(row.key(), ISO_8859_1) + "=" + new String(row.value(), ISO_8859_1);
  }
}

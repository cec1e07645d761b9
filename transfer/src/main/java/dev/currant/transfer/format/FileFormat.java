package dev.currant.transfer.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Locale;

/** The text formats of {@code import} and {@code export}. */
public enum FileFormat {
  CSV,
  JSONL;

  public static FileFormat inferFormat(Path file) {
    return file.toString().toLowerCase(Locale.ROOT).matches("(?s).*\\.(jsonl|ndjson|json)")
        ? JSONL
        : CSV;
  }

  public RowReader createReader(InputStream input, ReadOptions options, InputListener listener)
      throws IOException {
    InputStream text = openText(input);
    if (this == CSV) {
      return new CsvRowReader(text, options, listener);
    }
    return JsonStreamReader.matchesPrefix(new String(CsvHeader.peekSample(text), ISO_8859_1))
        ? new JsonStreamReader(text, options, listener)
        : new JsonLinesReader(text, options, listener);
  }

  /** Refuses the formats that are not UTF-8 text, and skips a byte-order mark. */
  static InputStream openText(InputStream input) throws IOException {
    InputStream text = new BufferedInputStream(input);
    byte[] sample = CsvHeader.peekSample(text);
    UnsupportedFormat.checkPrefix(new String(sample, ISO_8859_1));
    text.skipNBytes(Cells.hasByteOrderMark(sample) ? Cells.BYTE_ORDER_MARK_BYTES : 0);
    return text;
  }

  public ChangeWriter createChangeWriter(OutputStream output) {
    return this == CSV
        ? new CsvRowWriter(output, CsvRowWriter.CHANGE_COLUMNS)
        : new JsonLinesWriter(output);
  }

  public RowWriter createWriter(OutputStream output) {
    return this == CSV
        ? new CsvRowWriter(output, CsvRowWriter.ROW_COLUMNS)
        : new JsonLinesWriter(output);
  }
}

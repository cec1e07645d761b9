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
    InputStream text = new BufferedInputStream(input);
    byte[] sample = CsvHeader.peekSample(text);
    int start = Cells.hasByteOrderMark(sample) ? Cells.BYTE_ORDER_MARK_BYTES : 0;
    text.skipNBytes(start);
    String prefix = new String(sample, start, sample.length - start, ISO_8859_1);
    UnsupportedFormat.checkPrefix(prefix);
    if (this == CSV) {
      return new CsvRowReader(text, options, listener);
    }
    return JsonStreamReader.matchesPrefix(prefix)
        ? new JsonStreamReader(text, options, listener)
        : new JsonLinesReader(text, options, listener);
  }

  public RowWriter createWriter(OutputStream output) {
    return this == CSV ? new CsvRowWriter(output) : new JsonLinesWriter(output);
  }
}

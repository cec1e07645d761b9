package dev.currant.transfer.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads one key per line, and returns rows with empty values. */
public final class KeyListReader implements RowReader {
  private static final Pattern TABLE_OR_JSON =
      Pattern.compile("(?i)^key$|^[\"\\[]|^\\{\\s*(\"|$)|[,;\t|]");

  private final LineReader lines;
  private final boolean trimsKeys;
  private final InputListener listener;
  private boolean isFormatKnown;

  /** Unless {@code isFormatKnown}, a file whose first line may be CSV or JSON is refused. */
  public KeyListReader(
      InputStream input, boolean isFormatKnown, boolean trimsKeys, InputListener listener)
      throws IOException {
    this.lines = new LineReader(FileFormat.openText(input));
    this.isFormatKnown = isFormatKnown;
    this.trimsKeys = trimsKeys;
    this.listener = listener;
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    while (lines.readLine()) {
      try {
        String line = decodeLine();
        if (!line.isBlank()) {
          return convertLine(line);
        }
      } catch (BadRowException exception) {
        listener.reportBadRow(lines.lineNumber, exception.getDescription());
      }
    }
    return null;
  }

  private String decodeLine() throws BadRowException {
    byte[] bytes = Arrays.copyOfRange(lines.buffer, lines.lineStart, lines.lineEnd);
    if (lines.oversized) {
      throw new BadRowException("the line exceeds " + Cells.MAX_RECORD_BYTES + " bytes");
    }
    if (!Cells.isUtf8(bytes)) {
      throw new BadRowException(Cells.NOT_UTF8_CAUSE);
    }
    return new String(bytes, UTF_8).substring(Cells.hasByteOrderMark(bytes) ? 1 : 0);
  }

  private Row convertLine(String line) throws BadRowException {
    String key = Cells.stripSpaces(line);
    if (!isFormatKnown && TABLE_OR_JSON.matcher(key).find()) {
      throw new IllegalArgumentException(
          "line %d: %s may be CSV or JSON; pass --format, or --lines if each line is a key"
              .formatted(lines.lineNumber, Cells.quoteText(key)));
    }
    isFormatKnown = true;
    if (!trimsKeys && !key.equals(line)) {
      throw new BadRowException(
          "the key "
              + Cells.quoteText(line)
              + " starts or ends with white space; --trim removes it");
    }
    return Cells.createRow(key.getBytes(UTF_8), Cells.EMPTY_VALUE, "", /* hashParser= */ null);
  }
}

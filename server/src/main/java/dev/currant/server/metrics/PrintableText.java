package dev.currant.server.metrics;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.HexFormat;

/** Shows a client's bytes as printable ASCII without spaces, with {@code \xHH} for other bytes. */
public final class PrintableText {
  private static final int MAX_SHOWN_BYTES = 100;

  private PrintableText() {}

  public static String formatBytes(byte[] bytes) {
    return escapeText(truncateBytes(bytes));
  }

  /** Returns one character per byte. */
  static String truncateBytes(byte[] bytes) {
    String text = new String(bytes, 0, Math.min(bytes.length, MAX_SHOWN_BYTES), ISO_8859_1);
    return bytes.length > MAX_SHOWN_BYTES ? text + "..." : text;
  }

  static String escapeText(String truncatedText) {
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < truncatedText.length(); index++) {
      char value = truncatedText.charAt(index);
      if (value > ' ' && value <= '~' && value != '\\') {
        text.append(value);
      } else {
        text.append("\\x").append(HexFormat.of().toHexDigits((byte) value));
      }
    }
    return text.toString();
  }
}

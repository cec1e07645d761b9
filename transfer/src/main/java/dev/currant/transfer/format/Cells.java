package dev.currant.transfer.format;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.currant.protocol.KeyAttributes;
import dev.currant.protocol.Limits;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.Base64;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The rules that CSV and JSON Lines share. A row's {@code encoding} is the optional word {@code
 * base64} and the text of its {@link KeyAttributes}. Only with that word, a key, value or hash
 * field that starts with {@code base64:} stands for the decoded bytes.
 */
public final class Cells {
  static final String KEY_FIELD = "key";
  static final String VALUE_FIELD = "value";
  static final String ENCODING_FIELD = "encoding";
  static final String VERSION_FIELD = "version";
  static final String DELETED_FIELD = "deleted";
  static final byte[] EMPTY_VALUE = {};
  static final String BASE64_ENCODING = "base64";

  static final int BYTE_ORDER_MARK_BYTES = 3;

  /** Holds the largest value even if JSON escapes every byte of it. */
  static final int MAX_RECORD_BYTES = 8 * Limits.MAX_VALUE_BYTES;

  static final String NOT_DELETED_CAUSE = "the field 'deleted' is false";
  static final String NOT_UTF8_CAUSE = "the text is not valid UTF-8; save the file as UTF-8";

  private static final String BASE64_PREFIX = BASE64_ENCODING + ":";
  private static final byte[] BASE64_PREFIX_BYTES = BASE64_PREFIX.getBytes(US_ASCII);
  private static final byte[] BYTE_ORDER_MARK = "\ufeff".getBytes(UTF_8);
  private static final Pattern ATTRIBUTE_LIST =
      Pattern.compile("( ?(hash|deleted|(deadline|sequence)=[0-9]+)){1,3}");
  private static final int MAX_QUOTED_CHARACTERS = 60;

  private Cells() {}

  static boolean isUtf8(byte[] bytes) {
    int combinedBits = 0;
    for (byte character : bytes) {
      combinedBits |= character;
    }
    try {
      if (combinedBits < 0) {
        UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes));
      }
      return true;
    } catch (CharacterCodingException exception) {
      return false;
    }
  }

  static boolean hasByteOrderMark(byte[] bytes) {
    return hasPrefix(bytes, BYTE_ORDER_MARK);
  }

  /** Returns whether the bytes are text that other programs pass on unchanged. */
  static boolean isPlainText(byte[] bytes) {
    for (byte character : bytes) {
      if (character >= 0 && character < ' ' && character != '\n' && character != '\t') {
        return false;
      }
    }
    return isUtf8(bytes) && !hasBase64Prefix(bytes);
  }

  static byte[] encodeBase64(byte[] bytes) {
    return (BASE64_PREFIX + Base64.getEncoder().encodeToString(bytes)).getBytes(US_ASCII);
  }

  /** Applies {@code encoding} and the size limits. A null {@code hashParser} reads only the key. */
  static Row createRow(
      byte[] keyCell, byte[] valueCell, String encoding, @Nullable UnmarkedHashParser hashParser)
      throws BadRowException {
    if (keyCell.length == 0) {
      throw new BadRowException("the key is empty");
    }
    String words = encoding.strip().toLowerCase(Locale.ROOT);
    boolean encoded = words.equals(BASE64_ENCODING) || words.startsWith(BASE64_ENCODING + " ");
    KeyAttributes attributes;
    try {
      attributes =
          KeyAttributes.parseText(
              encoded ? words.substring(BASE64_ENCODING.length()).strip() : words);
    } catch (IllegalArgumentException exception) {
      throw new BadRowException(
          "encoding is %s; it must be empty or base64, and may go on with attributes: %s"
              .formatted(quoteText(encoding), exception.getMessage()));
    }
    byte[] key = decodeCell(KEY_FIELD, keyCell, encoded, Limits.MAX_KEY_BYTES);
    if (hashParser == null) {
      return new Row(key, EMPTY_VALUE);
    }
    if (attributes.isDeleted()) {
      throw new BadRowException("the row is a delete");
    }
    byte[] value = valueCell;
    if (attributes.isHash()) {
      byte[] text = decodeCell(VALUE_FIELD, valueCell, encoded, MAX_RECORD_BYTES);
      value = encoded ? HashText.parseHash(text, /* encoded= */ true) : hashParser.parseHash(text);
    }
    return new Row(
        key,
        decodeCell(VALUE_FIELD, value, encoded && !attributes.isHash(), Limits.MAX_VALUE_BYTES),
        attributes);
  }

  static String formatEncoding(boolean usesBase64, KeyAttributes attributes) {
    return ((usesBase64 ? BASE64_ENCODING + " " : "") + attributes.formatText()).strip();
  }

  static boolean isBase64Encoding(String encoding) {
    return encoding.strip().equalsIgnoreCase(BASE64_ENCODING)
        || (encoding.startsWith(BASE64_ENCODING + " ")
            && isAttributeList(encoding.substring(BASE64_ENCODING.length())));
  }

  static boolean isAttributeList(String text) {
    return ATTRIBUTE_LIST.matcher(text).matches();
  }

  static boolean matchesName(String fieldName, String expectedName) {
    return stripSpaces(fieldName).equalsIgnoreCase(stripSpaces(expectedName));
  }

  /** Removes leading and trailing white space, including no-break spaces. */
  static String stripSpaces(String text) {
    String normalized = text.replace('\u00A0', ' ').stripLeading();
    int start = text.length() - normalized.length();
    return text.substring(start, start + normalized.stripTrailing().length());
  }

  /** Returns a bounded form of {@code text} without control characters, for messages. */
  public static String quoteText(String text) {
    StringBuilder quoted = new StringBuilder("'");
    text.codePoints()
        .limit(MAX_QUOTED_CHARACTERS)
        .forEach(
            codePoint ->
                quoted.append(
                    Character.isISOControl(codePoint)
                            || Character.getType(codePoint) == Character.FORMAT
                        ? "\\u%04x".formatted(codePoint)
                        : Character.toString(codePoint)));
    return quoted.append(text.length() > MAX_QUOTED_CHARACTERS ? "...'" : "'").toString();
  }

  public static String quoteBytes(byte[] bytes) {
    return quoteText(new String(isUtf8(bytes) ? bytes : encodeBase64(bytes), UTF_8));
  }

  static byte[] decodeCell(String fieldName, byte[] cell, boolean encoded, int limitBytes)
      throws BadRowException {
    byte[] bytes = cell;
    if (encoded && hasBase64Prefix(cell)) {
      try {
        bytes =
            Base64.getDecoder()
                .decode(Arrays.copyOfRange(cell, BASE64_PREFIX_BYTES.length, cell.length));
      } catch (IllegalArgumentException exception) {
        throw new BadRowException(
            "the " + fieldName + " is not valid base64: " + exception.getMessage());
      }
    }
    if (bytes.length > limitBytes) {
      throw new BadRowException(
          "the %s has %d bytes; the limit is %d".formatted(fieldName, bytes.length, limitBytes));
    }
    return bytes;
  }

  static boolean hasBase64Prefix(byte[] bytes) {
    return hasPrefix(bytes, BASE64_PREFIX_BYTES);
  }

  private static boolean hasPrefix(byte[] bytes, byte[] prefix) {
    return bytes.length >= prefix.length
        && Arrays.equals(bytes, 0, prefix.length, prefix, 0, prefix.length);
  }
}

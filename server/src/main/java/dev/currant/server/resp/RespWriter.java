package dev.currant.server.resp;

import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.SessionToken;
import dev.currant.protocol.resp.RespEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes replies in RESP2 or RESP3. Reused by one thread. */
public final class RespWriter extends RespEncoder {
  private static final byte[] RESP2_NULL = encodeText("$-1\r\n");
  private static final byte[] RESP3_NULL = encodeText("_\r\n");

  private boolean resp3;
  private long totalScannedBytes;

  public RespWriter() {}

  /** {@link #clearBytes} keeps a buffer of up to {@code retainedBytes}. */
  public RespWriter(int retainedBytes) {
    super(retainedBytes);
  }

  /** Counts a row that was copied or searched for a reply, which need not show any of it. */
  public void countScannedBytes(int byteCount) {
    totalScannedBytes += byteCount;
  }

  /** Returns the bytes that all replies so far have copied or searched. */
  public long getTotalWorkBytes() {
    return getTotalBulkBytes() + totalScannedBytes;
  }

  /** Returns the code of the error that starts at {@code offset}, or null for any other reply. */
  public @Nullable ErrorCode findErrorCode(int offset) {
    if (offset == getSize() || getBuffer()[offset] != '-') {
      return null;
    }
    String line =
        new String(getBuffer(), offset + 1, getSize() - offset - 1, StandardCharsets.US_ASCII);
    return Arrays.stream(ErrorCode.values())
        .filter(code -> line.startsWith(code.name() + " "))
        .findFirst()
        .orElse(null);
  }

  public boolean isResp3() {
    return resp3;
  }

  public void setResp3(boolean resp3) {
    this.resp3 = resp3;
  }

  /** Starts a map, which RESP2 has as an array of alternating keys and values. */
  public void writeMapHeader(int entryCount) {
    writeHeader(resp3 ? '%' : '*', resp3 ? entryCount : 2L * entryCount);
  }

  public void writeMap(Map<String, String> fields) {
    writeMapHeader(fields.size());
    fields.forEach(
        (name, value) -> {
          writeBulk(name);
          writeBulk(value);
        });
  }

  public void writeSetHeader(int elementCount) {
    writeHeader(resp3 ? '~' : '*', elementCount);
  }

  public void writeInteger(long value) {
    writeHeader(':', value);
  }

  public void writeNull() {
    writeRaw(resp3 ? RESP3_NULL : RESP2_NULL);
  }

  public void writeBulkOrNull(byte @Nullable [] bytes) {
    if (bytes == null) {
      writeNull();
    } else {
      writeBulk(bytes);
    }
  }

  /** Writes a simple string; control characters in {@code text} become spaces. */
  public void writeStatus(String text) {
    writeLine('+', text);
  }

  public void writeError(ErrorCode code, String detail) {
    writeError(code.name() + " " + detail);
  }

  /** Writes an error; control characters in {@code text} become spaces. */
  public void writeError(String text) {
    writeLine('-', text);
  }

  public void writeBulk(Arguments arguments, int index) {
    writeBulk(arguments.getBuffer(), arguments.getOffset(index), arguments.getLength(index));
  }

  /** Writes text for display, which RESP3 has as a verbatim string. */
  public void writeVerbatim(String text) {
    int start = size;
    writeBulk(resp3 ? "txt:" + text : text);
    buffer[start] = (byte) (resp3 ? '=' : '$');
  }

  /** Writes 16 lowercase hex digits as a bulk string. */
  public void writeVersion(long version) {
    beginBulk(16);
    BIG_ENDIAN_LONG.set(buffer, size, encodeHex(version >>> 32));
    BIG_ENDIAN_LONG.set(buffer, size + Long.BYTES, encodeHex(version & 0xffff_ffffL));
    endLine(16);
  }

  /** Writes a {@link Confidence} as a plain decimal without trailing zeros. */
  public void writeConfidence(int billionths) {
    if (billionths == 0 || billionths == Confidence.ONE) {
      beginBulk(1);
      buffer[size] = (byte) (billionths == 0 ? '0' : '1');
      endLine(1);
      return;
    }
    int digits = billionths;
    int digitCount = Confidence.DIGIT_COUNT;
    for (; digits % 10 == 0; digits /= 10) {
      digitCount--;
    }
    beginBulk(digitCount + 2);
    buffer[size] = '0';
    buffer[size + 1] = '.';
    putDigits(digits, size + 2, digitCount);
    endLine(digitCount + 2);
  }

  public void writeToken(SessionToken token) {
    beginBulk(token.getTextLength());
    token.writeText(buffer, size);
    endLine(token.getTextLength());
  }

  private void writeLine(char type, String text) {
    byte[] bytes = encodeText(text);
    reserveBytes(bytes.length + 3);
    buffer[size++] = (byte) type;
    for (int index = 0; index < bytes.length; index++) {
      buffer[size + index] = bytes[index] >= 0 && bytes[index] < ' ' ? (byte) ' ' : bytes[index];
    }
    endLine(bytes.length);
  }

  /** Spreads the 8 nibbles of a 32-bit value over 8 bytes and converts each to its hex digit. */
  private static long encodeHex(long value) {
    long nibbles = (value | (value << 16)) & 0x0000_ffff_0000_ffffL;
    nibbles = (nibbles | (nibbles << 8)) & 0x00ff_00ff_00ff_00ffL;
    nibbles = (nibbles | (nibbles << 4)) & 0x0f0f_0f0f_0f0f_0f0fL;
    long letterFlags = ((nibbles + 0x0606_0606_0606_0606L) >>> 4) & 0x0101_0101_0101_0101L;
    return nibbles + 0x3030_3030_3030_3030L + letterFlags * ('a' - '0' - 10);
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}

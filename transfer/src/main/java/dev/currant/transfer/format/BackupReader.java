package dev.currant.transfer.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.currant.protocol.HashCodec;
import dev.currant.protocol.KeyAttributes;
import java.io.IOException;
import java.io.InputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads the format of {@link BackupWriter}. It returns no row before its block's checksum matched.
 */
public final class BackupReader implements RowReader {
  private final InputStream input;
  private final CRC32C checksum = new CRC32C();
  private ByteBuffer block = ByteBuffer.allocate(0);
  private long offset;
  private long blockOffset;
  private boolean finished;

  public BackupReader(InputStream input) throws IOException {
    this.input = input;
    String signature = new String(input.readNBytes(BackupWriter.SIGNATURE.length()), ISO_8859_1);
    offset = signature.length();
    if (!BackupWriter.SIGNATURE.startsWith(signature)) {
      throw new IllegalArgumentException(
          "the file is not a backup of this version, or its start is damaged: it starts with %s, not %s"
              .formatted(Cells.quoteText(signature), Cells.quoteText(BackupWriter.SIGNATURE)));
    }
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    if (!block.hasRemaining() && !finished) {
      readBlock();
    }
    if (finished) {
      return null;
    }
    if (block.remaining() < 2 * Integer.BYTES) {
      throw createDamageError("has a row with invalid lengths");
    }
    int keyField = block.getInt();
    int keyLength = keyField & ~BackupWriter.HAS_ATTRIBUTES;
    int valueLength = block.getInt();
    if (valueLength < 0 || (long) keyLength + valueLength > block.remaining()) {
      throw createDamageError("has a row with invalid lengths");
    }
    Row row = new Row(new byte[keyLength], new byte[valueLength]);
    block.get(row.key()).get(row.value());
    return keyField == keyLength ? row : readAttributes(row);
  }

  private Row readAttributes(Row row) {
    try {
      byte[] text = new byte[Byte.toUnsignedInt(block.get())];
      block.get(text);
      KeyAttributes attributes = KeyAttributes.parseText(new String(text, ISO_8859_1));
      if (attributes.isHash()) {
        HashCodec.decodeFields(row.value());
      }
      return new Row(row.key(), row.value(), attributes);
    } catch (BufferUnderflowException | IllegalArgumentException exception) {
      throw createDamageError("has a row with invalid attributes");
    }
  }

  private void readBlock() throws IOException {
    blockOffset = offset;
    ByteBuffer header = readBytes(Integer.BYTES);
    int length = header.getInt();
    if (length < 0 || length > BackupWriter.MAX_BLOCK_BYTES) {
      throw createDamageError("has the invalid length " + length);
    }
    block = readBytes(length);
    checksum.update(header.rewind());
    checksum.update(block.duplicate());
    if (readBytes(Integer.BYTES).getInt() != (int) checksum.getValue()) {
      throw createDamageError("does not match its checksum");
    }
    finished = length == 0;
    if (finished && input.read() >= 0) {
      throw createDamageError("ends the backup, but more bytes follow");
    }
  }

  private ByteBuffer readBytes(int length) throws IOException {
    byte[] bytes = new byte[length];
    int byteCount = input.readNBytes(bytes, 0, length);
    offset += byteCount;
    if (byteCount < length) {
      throw new IllegalArgumentException(
          "the backup is truncated: it ends after " + offset + " bytes, without its end marker");
    }
    return ByteBuffer.wrap(bytes);
  }

  private IllegalArgumentException createDamageError(String defect) {
    return new IllegalArgumentException(
        "the backup is damaged: the block at byte " + blockOffset + " " + defect);
  }
}

package dev.currant.transfer.format;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.currant.protocol.Limits;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Writes a backup: {@link #SIGNATURE}, blocks of rows, and an empty block. A block is its length,
 * its rows, and the CRC32C of all lengths and rows so far, so a missing or moved block fails like a
 * changed one. A row is the lengths of its key and value, then both. A row with attributes has the
 * top bit of its key length set, and ends with their text, after its length in one byte. Integers
 * are 4 bytes, big-endian.
 */
public final class BackupWriter implements RowWriter {
  static final String SIGNATURE = "Currant backup 1\n";
  static final int HAS_ATTRIBUTES = Integer.MIN_VALUE;
  static final int MAX_BLOCK_BYTES = 2 * Limits.MAX_VALUE_BYTES;

  private final DataOutputStream output;
  private final ByteBuffer block = ByteBuffer.allocate(Integer.BYTES + MAX_BLOCK_BYTES).putInt(0);
  private final CRC32C checksum = new CRC32C();

  public BackupWriter(OutputStream output) throws IOException {
    this.output = new DataOutputStream(output);
    output.write(SIGNATURE.getBytes(US_ASCII));
  }

  @Override
  public void writeRow(Row row) throws IOException {
    byte[] attributes =
        row.attributes().isEmpty()
            ? Cells.EMPTY_VALUE
            : row.attributes().formatText().getBytes(US_ASCII);
    int attributeBytes = attributes.length == 0 ? 0 : 1 + attributes.length;
    if (block.remaining() < 2 * Integer.BYTES + row.getSizeBytes() + attributeBytes) {
      writeBlock();
    }
    block.putInt(row.key().length | (attributeBytes == 0 ? 0 : HAS_ATTRIBUTES));
    block.putInt(row.value().length).put(row.key()).put(row.value());
    if (attributeBytes > 0) {
      block.put((byte) attributes.length).put(attributes);
    }
  }

  @Override
  public void finishFile() throws IOException {
    if (block.position() > Integer.BYTES) {
      writeBlock();
    }
    writeBlock();
    output.flush();
  }

  @Override
  public boolean keepsDeletedKeys() {
    return true;
  }

  private void writeBlock() throws IOException {
    block.putInt(0, block.position() - Integer.BYTES);
    checksum.update(block.array(), 0, block.position());
    output.write(block.array(), 0, block.position());
    output.writeInt((int) checksum.getValue());
    block.position(Integer.BYTES);
  }
}

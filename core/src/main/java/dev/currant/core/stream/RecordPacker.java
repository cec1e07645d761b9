package dev.currant.core.stream;

import dev.currant.core.wire.StreamRecord;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * Encodes the records of one stream, each after its length, and compresses them in blocks where
 * that saves packets. Owned by the replica thread.
 */
final class RecordPacker {
  private static final int INITIAL_BUFFER_BYTES = 4 << 10;

  /** A larger block compresses little better. */
  private static final int FULL_BLOCK_BYTES = 32 << 10;

  /** A smaller block shares the packet of its watermark. */
  private static final int MIN_COMPRESSED_BLOCK_BYTES = 640;

  /** After a block that shrinks by less than an eighth, this many are not compressed. */
  private static final int SKIPPED_BLOCK_COUNT = 32;

  private final BlockCompressor compressor;
  private final Consumer<ByteBuffer> output;
  private ByteBuffer block = ByteBuffer.allocate(INITIAL_BUFFER_BYTES);
  private int remainingSkipCount;

  /** {@code output} gets the stream's bytes, and must not keep the buffer. */
  RecordPacker(BlockCompressor compressor, Consumer<ByteBuffer> output) {
    this.compressor = compressor;
    this.output = output;
  }

  /** Returns the size of the records that the output has not received yet. */
  int getOpenBytes() {
    return block.position();
  }

  void addRecord(StreamRecord record) {
    int recordBytes = record.getEncodedBytes();
    int sizeBytes = Integer.BYTES + recordBytes;
    if (sizeBytes > BlockCompressor.MAX_BLOCK_BYTES - FULL_BLOCK_BYTES) {
      closeBlock();
      ByteBuffer encoded = ByteBuffer.allocate(sizeBytes).putInt(recordBytes);
      record.encodeTo(encoded);
      output.accept(encoded.flip());
      return;
    }
    if (sizeBytes > block.remaining()) {
      block = ByteBuffer.allocate(2 * (block.position() + sizeBytes)).put(block.flip());
    }
    record.encodeTo(block.putInt(recordBytes));
    if (block.position() >= FULL_BLOCK_BYTES) {
      closeBlock();
    }
  }

  /** Passes all added records to the output. */
  void closeBlock() {
    output.accept(chooseEncoding(block.flip()));
    block.clear();
  }

  @SuppressWarnings("ByteBufferBackingArray") // The block is allocated here, with offset 0.
  private ByteBuffer chooseEncoding(ByteBuffer records) {
    if (records.limit() < MIN_COMPRESSED_BLOCK_BYTES || !compressor.isEnabled()) {
      return records;
    }
    if (remainingSkipCount > 0) {
      remainingSkipCount--;
      return records;
    }
    ByteBuffer compressed = compressor.compressBlock(records.array(), records.limit());
    if (compressed.remaining() > records.limit() - records.limit() / 8) {
      remainingSkipCount = SKIPPED_BLOCK_COUNT;
      return records;
    }
    return compressed;
  }
}

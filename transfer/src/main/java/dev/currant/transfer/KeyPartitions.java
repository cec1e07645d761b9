package dev.currant.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A log of keys, each with a payload of a fixed size. Keys are partitioned by hash, and full blocks
 * go to a temporary file, so only one partition must fit in memory. Not thread-safe.
 */
final class KeyPartitions implements Closeable {
  static final int PARTITION_COUNT = 2048;
  private static final int BLOCK_BYTES = 8192;

  /** A block holds its used size, then each key's length, bytes and payload. */
  private static final class Partition {
    final byte[] bytes = new byte[BLOCK_BYTES];
    final ByteBuffer block = ByteBuffer.wrap(bytes).position(Short.BYTES);
    final List<Long> blockOffsets = new ArrayList<>();
  }

  private final int payloadBytes;
  private final Path directory;
  private final CRC32C checksum = new CRC32C();
  private final List<Partition> partitions =
      Stream.generate(Partition::new).limit(PARTITION_COUNT).toList();
  private @Nullable FileChannel file;

  /** Creates {@code directory} and a file in it only if the keys exceed a block. */
  KeyPartitions(Path directory, int payloadBytes) {
    this.directory = directory;
    this.payloadBytes = payloadBytes;
  }

  void addKey(byte[] key, byte[] payload) throws IOException {
    checksum.reset();
    checksum.update(key);
    Partition partition = partitions.get((int) (checksum.getValue() % PARTITION_COUNT));
    if (partition.block.remaining() < Short.BYTES + key.length + payloadBytes) {
      writeBlock(partition);
    }
    partition.block.putShort((short) key.length).put(key).put(payload);
  }

  /** Visits the keys, with one character per byte, and their payloads in the order of addition. */
  void visitPartition(int partitionIndex, BiConsumer<String, ByteBuffer> visitor)
      throws IOException {
    Partition partition = partitions.get(partitionIndex);
    for (long offset : partition.blockOffsets) {
      byte[] block = Channels.newInputStream(openFile().position(offset)).readNBytes(BLOCK_BYTES);
      visitBlock(block, ByteBuffer.wrap(block).getShort(), visitor);
    }
    visitBlock(partition.bytes, partition.block.position(), visitor);
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  private void writeBlock(Partition partition) throws IOException {
    ByteBuffer block = partition.block;
    try {
      FileChannel channel = openFile();
      partition.blockOffsets.add(channel.position());
      block.putShort(0, (short) block.position());
      Channels.newOutputStream(channel).write(partition.bytes);
    } catch (IOException exception) {
      throw new IOException(
          "cannot write a temporary list of keys in %s (%s); free space there, make it writable, or pass another --checkpoint-dir"
              .formatted(directory, exception),
          exception);
    }
    block.position(Short.BYTES);
  }

  private FileChannel openFile() throws IOException {
    if (file == null) {
      Path path = Files.createTempFile(Files.createDirectories(directory), "keys", null);
      file = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
    }
    return file;
  }

  private void visitBlock(byte[] block, int sizeBytes, BiConsumer<String, ByteBuffer> visitor) {
    int offset = Short.BYTES;
    while (offset < sizeBytes) {
      int length = ByteBuffer.wrap(block).getShort(offset);
      offset += Short.BYTES;
      visitor.accept(
          new String(block, offset, length, ISO_8859_1),
          ByteBuffer.wrap(block, offset + length, payloadBytes));
      offset += length + payloadBytes;
    }
  }
}

package dev.currant.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.currant.transfer.format.Cells;
import dev.currant.transfer.format.Row;
import dev.currant.transfer.format.RowReader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Passes rows on, and finds the keys that occur more than once, however far apart. Keys are
 * partitioned by hash, and full blocks go to a temporary file, so only one partition must fit in
 * memory. Not thread-safe.
 */
public final class RepeatedKeyFinder implements RowReader, Closeable {
  private static final int PARTITION_COUNT = 2048;
  private static final int BLOCK_BYTES = 8192;
  private static final int MAX_EXAMPLE_COUNT = 10;

  /**
   * The repeated keys of a file.
   *
   * @param replacedRowCount the rows that a later row of the same key follows
   * @param examples quoted keys with their row counts
   */
  public record Report(long keyCount, long replacedRowCount, List<String> examples) {}

  /** A block holds its used size, then each key's length and bytes. */
  private static final class Partition {
    final byte[] bytes = new byte[BLOCK_BYTES];
    final ByteBuffer block = ByteBuffer.wrap(bytes).position(Short.BYTES);
    final List<Long> blockOffsets = new ArrayList<>();
  }

  private final RowReader source;
  private final Path directory;
  private final CRC32C checksum = new CRC32C();
  private final List<Partition> partitions =
      Stream.generate(Partition::new).limit(PARTITION_COUNT).toList();
  private @Nullable FileChannel file;

  /** Creates {@code directory} and a file in it only if the keys exceed a block. */
  public RepeatedKeyFinder(RowReader source, Path directory) {
    this.source = source;
    this.directory = directory;
  }

  @Override
  public @Nullable Row readRow() throws IOException {
    Row row = source.readRow();
    if (row != null) {
      checksum.reset();
      checksum.update(row.key());
      Partition partition = partitions.get((int) (checksum.getValue() % PARTITION_COUNT));
      if (partition.block.remaining() < Short.BYTES + row.key().length) {
        writeBlock(partition);
      }
      partition.block.putShort((short) row.key().length).put(row.key());
    }
    return row;
  }

  /** Call it after the last row. */
  public Report findRepeatedKeys() throws IOException {
    long keyCount = 0;
    long replacedRowCount = 0;
    List<String> examples = new ArrayList<>();
    for (Partition partition : partitions) {
      for (Map.Entry<String, Long> entry : countRowsByKey(partition).entrySet()) {
        replacedRowCount += entry.getValue() - 1;
        if (entry.getValue() > 1 && ++keyCount <= MAX_EXAMPLE_COUNT) {
          String key = Cells.quoteBytes(entry.getKey().getBytes(ISO_8859_1));
          examples.add(key + " (" + entry.getValue() + " rows)");
        }
      }
    }
    return new Report(keyCount, replacedRowCount, examples);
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
          "cannot write a temporary list of keys in %s (%s); %s"
              .formatted(directory, exception, CheckpointFile.DIRECTORY_REMEDY),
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

  private Map<String, Long> countRowsByKey(Partition partition) throws IOException {
    Map<String, Long> rowCounts = new HashMap<>();
    for (long offset : partition.blockOffsets) {
      byte[] block = Channels.newInputStream(openFile().position(offset)).readNBytes(BLOCK_BYTES);
      countKeys(block, ByteBuffer.wrap(block).getShort(), rowCounts);
    }
    countKeys(partition.bytes, partition.block.position(), rowCounts);
    return rowCounts;
  }

  private static void countKeys(byte[] block, int sizeBytes, Map<String, Long> rowCounts) {
    int offset = Short.BYTES;
    while (offset < sizeBytes) {
      int length = ByteBuffer.wrap(block).getShort(offset);
      rowCounts.merge(new String(block, offset + Short.BYTES, length, ISO_8859_1), 1L, Long::sum);
      offset += Short.BYTES + length;
    }
  }
}

package dev.currant.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.Entry;
import dev.currant.core.spi.LogBatch;
import dev.currant.fuzz.Fuzzer;
import dev.currant.storage.io.CorruptDataException;
import dev.currant.storage.io.EntryCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LogFuzzTest {
  private static final long SALT = 0x5a17_5a17_5a17_5a17L;

  @Test
  void mutatedSegmentYieldsOnlyWrittenRecordsAndAllBeforeTheDamage(@TempDir Path directory) {
    Path file = directory.resolve("segment");
    Fuzzer.runCases(
        3_000,
        random -> {
          ByteBuffer content =
              ByteBuffer.allocate(1 << 16).put(new Segment(file, 1, SALT, 0).encodeHeader());
          NavigableMap<Integer, ByteBuffer> recordsByEnd = new TreeMap<>();
          for (int clock = 1; clock <= 6; clock++) {
            ByteBuffer record = encodeRecord(random, clock);
            content.put(record.duplicate());
            recordsByEnd.put(
                content.position(), record.limit(record.getInt(LogRecord.SIZE_OFFSET)));
          }
          byte[] original = Arrays.copyOf(content.array(), content.position());
          byte[] mutated = Fuzzer.mutateBytes(random, original);
          Files.write(file, mutated);
          assertThat(readRecords(file))
              .isSubsetOf(recordsByEnd.values())
              .containsAll(recordsByEnd.headMap(Arrays.mismatch(original, mutated), true).values());
        });
  }

  /** Catch-up decodes entries from the network, where no record checksum precedes the parser. */
  @Test
  void mutatedEntriesAreRefusedOrEncodeToTheSameBytes() {
    Fuzzer.runCases(
        100_000,
        random -> {
          byte[] mutated = Fuzzer.mutateBytes(random, encodeEntries(createEntries(random)));
          try {
            assertThat(encodeEntries(EntryCodec.readEntries(ByteBuffer.wrap(mutated))))
                .isEqualTo(mutated);
          } catch (CorruptDataException refusal) {
            assertThat(refusal).hasMessageStartingWith("entry ");
          }
        });
  }

  private static List<ByteBuffer> readRecords(Path file) throws IOException {
    List<ByteBuffer> records = new ArrayList<>();
    try (SegmentReader reader = new SegmentReader(file)) {
      assertThat(reader.readHeader(file)).isIn(null, new Segment(file, 1, SALT, 0));
      for (LogRecord record; (record = reader.searchRecord(SALT)) != null; ) {
        records.add(ByteBuffer.allocate(record.bytes().remaining()).put(record.bytes()).flip());
      }
    }
    return records;
  }

  private static ByteBuffer encodeRecord(SplittableRandom random, long clock) {
    LogBatch batch =
        new LogBatch(clock, clock, clock, true, createEntries(random), createEntries(random));
    ByteBuffer record = ByteBuffer.allocate(LogRecord.alignSize(LogRecord.computeSize(batch)));
    LogRecord.encodeBatch(batch, SALT, record);
    return record;
  }

  private static List<Entry> createEntries(SplittableRandom random) {
    return Stream.generate(
            () ->
                new Entry(
                    Fuzzer.createBytes(random, 12),
                    random.nextInt(4) == 0 ? null : Fuzzer.createBytes(random, 40),
                    random.nextLong()))
        .limit(random.nextInt(4))
        .toList();
  }

  private static byte[] encodeEntries(List<Entry> entries) {
    ByteBuffer buffer = ByteBuffer.allocate(EntryCodec.computeSize(entries));
    entries.forEach(entry -> EntryCodec.writeEntry(entry, buffer));
    return buffer.array();
  }
}

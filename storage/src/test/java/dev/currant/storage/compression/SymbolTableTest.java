package dev.currant.storage.compression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SymbolTableTest {
  private final SymbolEncoder encoder = new SymbolEncoder();
  private final Random random = new Random(1);

  @Test
  void decodingRestoresTheValueAndNoOtherByteChanges() {
    int compressedCount = 0;
    for (int seed = 0; seed < 40; seed++) {
      random.setSeed(seed);
      List<byte[]> words = createWords();
      SymbolTable table = trainTable(words);
      for (int index = 0; index < 300; index++) {
        byte[] value = joinWords(words, index == 0 ? SymbolEncoder.MAX_VALUE_BYTES : index);
        for (int count = random.nextInt(4); count > 0; count--) {
          value[random.nextInt(value.length)] = (byte) random.nextInt();
        }
        int size = encoder.encodeValue(table, value);
        if (size < value.length) {
          compressedCount++;
          assertThat(decodeValue(table, appendRandomWord(encoder.getCodes(), size), value.length))
              .as("seed %d, index %d", seed, index)
              .isEqualTo(value);
        }
      }
    }
    assertThat(compressedCount).isGreaterThan(10_000);
  }

  @Test
  void arbitraryCodesStayWithinBothBuffers() {
    for (SymbolTable table : List.of(SymbolTable.EMPTY, trainTable(createWords()))) {
      for (int length = 0; length < 500; length++) {
        decodeValue(table, createRandomBytes(2 * length + Long.BYTES), length);
        assertThat(decodeValue(table, new byte[2 * length + Long.BYTES], length))
            .isEqualTo(new byte[length]);
      }
    }
  }

  @Test
  void unseenJsonShrinksToLessThanAThird() {
    SymbolTable table =
        SymbolTrainer.trainTable(Stream.generate(this::createJson).limit(256).toList());
    List<byte[]> values = Stream.generate(this::createJson).limit(1000).toList();

    assertThat(values.stream().mapToInt(value -> encoder.encodeValue(table, value)).sum())
        .isLessThan(values.stream().mapToInt(value -> value.length).sum() / 3);
  }

  @Test
  void randomShortAndLongValuesAreNotEncoded() {
    SymbolTable table = SymbolTrainer.trainTable(List.of(new byte[1000]));

    assertThat(encoder.encodeValue(table, new byte[SymbolEncoder.MIN_VALUE_BYTES])).isEqualTo(2);
    for (byte[] value :
        List.of(
            createRandomBytes(200),
            new byte[SymbolEncoder.MIN_VALUE_BYTES - 1],
            new byte[SymbolEncoder.MAX_VALUE_BYTES + 1])) {
      assertThat(encoder.encodeValue(table, value)).isEqualTo(value.length);
    }
  }

  /** Decodes between random margins, and asserts that they are unchanged. */
  private byte[] decodeValue(SymbolTable table, byte[] codes, int length) {
    int offset = random.nextInt(20);
    byte[] target = createRandomBytes(offset + length + random.nextInt(32));
    byte[] expected = target.clone();
    table.decodeValue(MemorySegment.ofArray(codes), 0, target, offset, length);
    System.arraycopy(target, offset, expected, offset, length);
    assertThat(target).isEqualTo(expected);
    return Arrays.copyOfRange(target, offset, offset + length);
  }

  private byte[] appendRandomWord(byte[] codes, int size) {
    byte[] paddedCodes = createRandomBytes(size + Long.BYTES);
    System.arraycopy(codes, 0, paddedCodes, 0, size);
    return paddedCodes;
  }

  /** Every alphabet has the bytes 255 and 0, which is also the padding. */
  private List<byte[]> createWords() {
    int alphabetSize = 2 << random.nextInt(8);
    byte[][] words = new byte[random.nextInt(1, 30)][];
    Arrays.setAll(words, _ -> new byte[random.nextInt(1, 40)]);
    for (byte[] word : words) {
      for (int index = 0; index < word.length; index++) {
        word[index] = (byte) (random.nextInt(alphabetSize) - 1);
      }
    }
    return List.of(words);
  }

  private SymbolTable trainTable(List<byte[]> words) {
    return SymbolTrainer.trainTable(
        Stream.generate(() -> joinWords(words, 200)).limit(50).toList());
  }

  private byte[] joinWords(List<byte[]> words, int length) {
    ByteBuffer value = ByteBuffer.allocate(length);
    while (value.hasRemaining()) {
      byte[] word = words.get(random.nextInt(words.size()));
      value.put(word, 0, Math.min(word.length, value.remaining()));
    }
    return value.array();
  }

  private byte[] createJson() {
    return "{\"offer_id\":%d,\"price\":%d,\"currency\":\"EUR\",\"in_stock\":%b}"
        .formatted(random.nextInt(1_000_000), random.nextInt(10_000), random.nextBoolean())
        .getBytes(UTF_8);
  }

  private byte[] createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}

package dev.currant.fuzz;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;

/** Runs seeded cases and mutates their input. {@code -Dfuzz.scale=N} runs N times as many. */
public final class Fuzzer {
  private static final Duration CASE_TIMEOUT = Duration.ofSeconds(20);
  private static final long[] BOUNDARY_VALUES = {
    0,
    1,
    -1,
    -2,
    127,
    128,
    255,
    1024,
    1025,
    Short.MAX_VALUE,
    1 << 20,
    Integer.MAX_VALUE,
    Integer.MIN_VALUE,
    Long.MAX_VALUE,
    Long.MIN_VALUE
  };

  /** One case, which takes all its choices from {@code random}. */
  public interface FuzzCase {
    void runCase(SplittableRandom random) throws Exception;
  }

  private Fuzzer() {}

  /** A failure or a hang names its seed, which {@code -Dfuzz.firstSeed} repeats. */
  public static void runCases(int caseCount, FuzzCase fuzzCase) {
    long firstSeed = Long.getLong("fuzz.firstSeed", 0);
    long endSeed = firstSeed + caseCount * Long.getLong("fuzz.scale", 1);
    AtomicLong seed = new AtomicLong(firstSeed);
    FutureTask<Void> task =
        new FutureTask<>(
            () -> {
              for (; seed.get() < endSeed; seed.incrementAndGet()) {
                fuzzCase.runCase(new SplittableRandom(seed.get()));
              }
              return null;
            });
    Thread thread = Thread.ofPlatform().daemon().start(task);
    try {
      for (long lastSeed = firstSeed; !thread.join(CASE_TIMEOUT); lastSeed = seed.get()) {
        if (seed.get() == lastSeed) {
          throw new AssertionError(
              "seed " + seed + " hangs in " + Arrays.toString(thread.getStackTrace()));
        }
      }
      task.get();
    } catch (ExecutionException | InterruptedException failure) {
      throw new AssertionError("seed " + seed + ": " + failure.getMessage(), failure);
    }
  }

  public static byte[] createBytes(SplittableRandom random, int maxLength) {
    byte[] bytes = new byte[random.nextInt(maxLength + 1)];
    random.nextBytes(bytes);
    return bytes;
  }

  /** Returns a copy with one to three bit flips, boundary values, splices or truncations. */
  public static byte[] mutateBytes(SplittableRandom random, byte[] input) {
    byte[] bytes = input.clone();
    for (int remaining = random.nextInt(1, 4); remaining > 0 && bytes.length > 0; remaining--) {
      int index = random.nextInt(bytes.length);
      switch (random.nextInt(8)) {
        case 0 -> bytes = Arrays.copyOf(bytes, index);
        case 1 -> bytes = spliceBytes(bytes, index, random.nextInt(9), createBytes(random, 8));
        case 2 ->
            bytes =
                spliceBytes(
                    bytes,
                    index,
                    0,
                    Arrays.copyOfRange(bytes, random.nextInt(bytes.length), bytes.length));
        case 3, 4 -> bytes[index] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        default -> {
          int width = 1 << random.nextInt(4);
          byte[] value =
              ByteBuffer.allocate(Long.BYTES)
                  .putLong(BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)])
                  .array();
          System.arraycopy(
              value, Long.BYTES - width, bytes, index, Math.min(width, bytes.length - index));
        }
      }
    }
    return bytes;
  }

  private static byte[] spliceBytes(byte[] bytes, int index, int removedCount, byte[] inserted) {
    int tailLength = Math.max(0, bytes.length - index - removedCount);
    return ByteBuffer.allocate(index + inserted.length + tailLength)
        .put(bytes, 0, index)
        .put(inserted)
        .put(bytes, bytes.length - tailLength, tailLength)
        .array();
  }
}

package dev.currant.storage.cache;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Keeps a random sample of about the last 2 MiB of cached values. Thread-safe. */
final class ValueSampler {
  private static final int SAMPLE_COUNT = 2048;
  private static final int MAX_SAMPLE_BYTES = 256;
  private static final int MEAN_INTERVAL_BYTES = 1024;

  private final byte[][] samples = new byte[SAMPLE_COUNT][];
  private long newSampleCount;

  /** Takes a slice of {@code value}, with a probability that is proportional to its length. */
  void offerValue(byte[] value) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    if (random.nextInt(MEAN_INTERVAL_BYTES) < value.length) {
      int length = Math.min(value.length, MAX_SAMPLE_BYTES);
      int offset = random.nextInt(value.length - length + 1);
      addSample(Arrays.copyOfRange(value, offset, offset + length));
    }
  }

  /** Returns an empty list until every sample of the previous result has been replaced. */
  synchronized List<byte[]> takeSamples() {
    if (newSampleCount < SAMPLE_COUNT) {
      return List.of();
    }
    newSampleCount = 0;
    return List.of(samples);
  }

  private synchronized void addSample(byte[] sample) {
    samples[(int) (newSampleCount++ % SAMPLE_COUNT)] = sample;
  }
}

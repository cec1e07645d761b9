package dev.currant.core.wire;

/** Remembers which of a sender's recent counters were accepted. Owned by one thread. */
public final class ReplayWindow {
  private static final int WORD_COUNT = 256;

  /** A counter this far below the highest one is refused. One word is only partly in use. */
  public static final int WINDOW_SIZE = (WORD_COUNT - 1) * Long.SIZE;

  private final long[] words = new long[WORD_COUNT];
  private long highestCounter;

  public boolean isUnseen(long counter) {
    return counter > highestCounter
        || (counter >= 0
            && highestCounter - counter < WINDOW_SIZE
            && (words[getWordIndex(counter / Long.SIZE)] & getBit(counter)) == 0);
  }

  /** Call it only for an authentic datagram for which {@link #isUnseen} returned true. */
  public void recordCounter(long counter) {
    if (counter > highestCounter) {
      long highestWord = highestCounter / Long.SIZE;
      long newWordCount = Math.min(counter / Long.SIZE - highestWord, WORD_COUNT);
      for (long step = 1; step <= newWordCount; step++) {
        words[getWordIndex(highestWord + step)] = 0;
      }
      highestCounter = counter;
    }
    words[getWordIndex(counter / Long.SIZE)] |= getBit(counter);
  }

  private static int getWordIndex(long wordNumber) {
    return (int) (wordNumber % WORD_COUNT);
  }

  private static long getBit(long counter) {
    return 1L << (counter % Long.SIZE);
  }
}

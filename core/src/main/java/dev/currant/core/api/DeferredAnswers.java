package dev.currant.core.api;

import java.util.function.DoubleConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The answers of one command, which renew the error budget only if all of it succeeds. Owned by the
 * reader's thread.
 */
public final class DeferredAnswers {
  private @Nullable DoubleConsumer counter;
  private double confidence;
  private int answerCount;
  private @Nullable LongSupplier staleMarkSource;
  private long initialStaleMark;

  /**
   * Call it if the command's reply must wait. A stale read that is found meanwhile may have been
   * sent later, so these answers must not move it out of the window. The value of {@code
   * staleMarkSource} must change with each such read, also across a reopening of the replica.
   */
  public void beginWait(LongSupplier staleMarkSource) {
    this.staleMarkSource = staleMarkSource;
    initialStaleMark = staleMarkSource.getAsLong();
  }

  /** {@code counter} takes one answer's confidence, and changes when the replica reopens. */
  public void addAnswer(DoubleConsumer counter, double confidence) {
    if (!counter.equals(this.counter)) {
      discardAnswers();
      this.counter = counter;
    }
    this.confidence = confidence;
    answerCount++;
  }

  public void commitAnswers() {
    if (staleMarkSource != null && staleMarkSource.getAsLong() != initialStaleMark) {
      discardAnswers();
    }
    for (; counter != null && answerCount > 0; answerCount--) {
      counter.accept(confidence);
    }
  }

  public void discardAnswers() {
    answerCount = 0;
  }
}

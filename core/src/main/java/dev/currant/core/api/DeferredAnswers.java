package dev.currant.core.api;

import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The answers of one command, which renew the error budget only if all of it succeeds. Owned by the
 * reader's thread.
 */
public final class DeferredAnswers {
  private @Nullable DoubleConsumer counter;
  private double confidence;
  private int answerCount;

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
    for (; counter != null && answerCount > 0; answerCount--) {
      counter.accept(confidence);
    }
  }

  public void discardAnswers() {
    answerCount = 0;
  }
}

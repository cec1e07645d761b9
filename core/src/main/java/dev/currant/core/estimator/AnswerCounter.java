package dev.currant.core.estimator;

/**
 * Counts one reader's single-replica answers per confidence, and adds them to the shared {@link
 * ErrorBudget} in blocks. Owned by the reader's thread.
 */
public final class AnswerCounter {
  private static final int BLOCK_SIZE = 256;
  private static final int CONFIDENCE_COUNT = 8;

  private final ErrorBudget errorBudget;
  private final double[] confidences = new double[CONFIDENCE_COUNT];
  private final int[] answerCounts = new int[CONFIDENCE_COUNT];
  private int nextReplacedIndex;

  public AnswerCounter(ErrorBudget errorBudget) {
    this.errorBudget = errorBudget;
  }

  /** Answers at confidence 0 do not count, since each may spend all the budget that it adds. */
  public void countAnswer(double confidence) {
    if (confidence == 0) {
      return;
    }
    int index = findIndex(confidence);
    if (++answerCounts[index] == BLOCK_SIZE) {
      answerCounts[index] = 0;
      errorBudget.addAnswers(confidence, BLOCK_SIZE, true);
    }
  }

  private int findIndex(double confidence) {
    for (int index = 0; index < CONFIDENCE_COUNT; index++) {
      if (confidences[index] == confidence) {
        return index;
      }
    }
    int index = nextReplacedIndex;
    nextReplacedIndex = (index + 1) % CONFIDENCE_COUNT;
    errorBudget.addAnswers(confidences[index], answerCounts[index], false);
    confidences[index] = confidence;
    answerCounts[index] = 0;
    return index;
  }
}

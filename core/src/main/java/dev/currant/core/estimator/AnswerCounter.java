package dev.currant.core.estimator;

/**
 * Counts one reader's single-replica answers per confidence, and adds them to the shared {@link
 * ErrorBudget} in blocks. Owned by the reader's thread.
 */
public final class AnswerCounter {
  private static final int BLOCK_SIZE = 512;
  private static final int CONFIDENCE_COUNT = 8;

  private final ErrorBudget errorBudget;
  private final double[] confidences = new double[CONFIDENCE_COUNT];
  private final int[] answerCounts = new int[CONFIDENCE_COUNT];
  private int nextReplacedIndex;

  // The entry of the last answer is cached here, so that the usual answer touches no array.
  private int currentIndex;
  private double currentConfidence;
  private int currentCount;

  public AnswerCounter(ErrorBudget errorBudget) {
    this.errorBudget = errorBudget;
  }

  public void countAnswer(double confidence) {
    if (confidence != currentConfidence) {
      selectConfidence(confidence);
    }
    if (++currentCount == BLOCK_SIZE) {
      currentCount = 0;
      errorBudget.addAnswers(confidence, BLOCK_SIZE, true);
    }
  }

  private void selectConfidence(double confidence) {
    answerCounts[currentIndex] = currentCount;
    currentIndex = findIndex(confidence);
    currentConfidence = confidence;
    currentCount = answerCounts[currentIndex];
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

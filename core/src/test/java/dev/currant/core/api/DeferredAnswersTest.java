package dev.currant.core.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DeferredAnswersTest {
  @ParameterizedTest
  @CsvSource({"0, 2", "1, 0"})
  void answersCountOnlyIfNoStaleReadWasFoundDuringTheirWait(int newStaleCount, int expectedCount) {
    AtomicLong staleCount = new AtomicLong(5);
    AtomicLong answerCount = new AtomicLong();
    DoubleConsumer counter = _ -> answerCount.incrementAndGet();
    DeferredAnswers answers = new DeferredAnswers();

    answers.addAnswer(counter, 0.999);
    answers.beginWait(staleCount::get);
    staleCount.addAndGet(newStaleCount);
    answers.addAnswer(counter, 0.999);
    answers.commitAnswers();

    assertThat(answerCount).hasValue(expectedCount);
  }
}

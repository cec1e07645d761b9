package dev.currant.history;

import java.util.ArrayList;
import java.util.List;

/** Counts one check's violations and keeps the first few as examples. */
final class VerdictBuilder {
  private static final int MAX_EXAMPLE_COUNT = 5;

  private final Promise promise;
  private final List<String> examples = new ArrayList<>();
  private long checkedCount;
  private long violationCount;

  VerdictBuilder(Promise promise) {
    this.promise = promise;
  }

  void countCheck() {
    checkedCount++;
  }

  void countChecks(long count) {
    checkedCount += count;
  }

  void addVerdict(Verdict verdict) {
    checkedCount += verdict.checkedCount();
    violationCount += verdict.violationCount();
    verdict.examples().stream().limit(MAX_EXAMPLE_COUNT - examples.size()).forEach(examples::add);
  }

  void addViolation(String problem, Object evidence) {
    violationCount++;
    if (examples.size() < MAX_EXAMPLE_COUNT) {
      examples.add(problem + ": " + evidence);
    }
  }

  Verdict buildVerdict() {
    return new Verdict(promise, checkedCount, violationCount, List.copyOf(examples));
  }
}

package dev.currant.history;

import java.util.List;

/**
 * The result of one check.
 *
 * @param checkedCount the number of operations that the check examined
 * @param examples descriptions of the first few violations
 */
public record Verdict(
    Promise promise, long checkedCount, long violationCount, List<String> examples) {
  public boolean isKept() {
    return violationCount == 0;
  }
}

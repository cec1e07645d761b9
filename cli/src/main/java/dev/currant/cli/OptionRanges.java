package dev.currant.cli;

/** Checks the numeric options of commands. */
final class OptionRanges {
  private OptionRanges() {}

  static void checkRange(String optionName, Number value, long minimum, long maximum) {
    if (!(value.doubleValue() >= (double) minimum && value.doubleValue() <= (double) maximum)) {
      throw new IllegalArgumentException(
          "%s is %s; it must be from %d to %d".formatted(optionName, value, minimum, maximum));
    }
  }
}

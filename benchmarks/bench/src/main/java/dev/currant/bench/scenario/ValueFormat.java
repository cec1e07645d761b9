package dev.currant.bench.scenario;

/** The content of a scenario's values. */
public enum ValueFormat {
  /** Bytes that do not compress. */
  RANDOM(Long.BYTES),

  /** A shop's offers, with ids, prices and titles. */
  JSON(40);

  final int minValueBytes;

  ValueFormat(int minValueBytes) {
    this.minValueBytes = minValueBytes;
  }
}

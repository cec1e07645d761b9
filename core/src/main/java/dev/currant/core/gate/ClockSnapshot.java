package dev.currant.core.gate;

/**
 * What the peers have shown about stops of the local clock. Times are on that clock.
 *
 * @param confirmedNanos no stop before this time affects the gate
 * @param gainedNanos the total time by which the clock has run ahead of clocks that NTP corrects
 * @param echoNanos no stop before this time affects {@code echoHorizonNanos}; it needs only the
 *     nearest peers, so it is later than {@code confirmedNanos}
 * @param echoHorizonNanos the horizon by those peers' newest watermarks alone
 */
record ClockSnapshot(
    long confirmedNanos, long gainedNanos, long echoNanos, long echoHorizonNanos) {}

package dev.currant.bench.report;

/**
 * The worst value that a limit applies to.
 *
 * @param subject where that value was measured
 */
public record LimitResult(
    String name, String subject, double measured, double limit, boolean isMet) {}

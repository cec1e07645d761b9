package dev.currant.bench.scenario;

/** The limits that a scenario can set. {@code off} removes one. */
public enum Limit {
  /** Outside faults: per traffic name and region, overall and in each 10-second window. */
  READ_P99_MS(10),
  /** Outside faults: per traffic name and region. */
  WRITE_P99_MS(Double.NaN),
  /** As {@link #WRITE_P99_MS}, for the median. */
  WRITE_P50_MS(Double.NaN),
  /** The final value of a checkout's counter. */
  UNSOLD_UNITS(Double.NaN),
  /** The slowest write outside faults. */
  WRITE_MAX_MS(Double.NaN),
  /** Failed requests outside faults. */
  ERROR_PERCENT(0.01),
  /**
   * As {@link #READ_P99_MS}, while one node is faulty. Its keys get the nearest round trip on top
   * if its region has no other copy.
   */
  FAULT_READ_P99_MS(10),
  /** Failed reads in the regions with read replicas, while one node is faulty. */
  FAULT_FAILED_READS(0),
  /** Successful requests during faults, while the client can reach W connected replicas. */
  MIN_FAULT_SUCCESS_PERCENT(99),
  /**
   * Successful reads with {@code fallback_ms} or at confidence 0, per traffic name and isolated
   * region. It applies if all faults are of links, and not to sessions, whose tokens may be ahead.
   */
  MIN_ISOLATED_SUCCESS_PERCENT(99.99),
  /** As {@link #READ_P99_MS}, for those reads with {@code fallback_ms}, until the faults end. */
  ISOLATED_READ_P99_MS(10),
  /** The share of its stale budget that the worst window uses. */
  STALE_BUDGET_PERCENT(Double.NaN),
  /** Stale reads in the worst window, for a run that must show that staleness is detected. */
  MIN_WORST_WINDOW_STALE_READS(Double.NaN),
  /** The far region's item reads with path {@code estimate}, outside faults. */
  MIN_FAR_ESTIMATE_PERCENT(Double.NaN),
  /** From the resumption or restart of a node until it serves its region's clients again. */
  RECOVERY_S(Double.NaN),
  /** Goodput in the windows that offer more than the peak goodput, as a share of that peak. */
  MIN_GOODPUT_PERCENT(Double.NaN);

  /** NaN if the limit is off by default. */
  final double defaultValue;

  Limit(double defaultValue) {
    this.defaultValue = defaultValue;
  }

  public String getFieldName() {
    return Fields.formatWord(this);
  }

  public boolean isMinimum() {
    return name().startsWith("MIN_");
  }
}

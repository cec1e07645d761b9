package dev.currant.bench.measure;

/**
 * Identifies the requests of one row of the report.
 *
 * @param windowIndex the 10-second window of the scheduled send, {@link #WHOLE_RUN} or {@link
 *     #WARM_UP}
 */
public record RequestGroup(
    String trafficName, boolean isWrite, int regionIndex, Condition condition, int windowIndex) {
  public static final int WHOLE_RUN = -1;
  public static final int WARM_UP = -2;
  public static final int WINDOW_SECONDS = 10;
}

package dev.currant.client;

import dev.currant.protocol.Limits;
import java.time.Duration;

/** Options of one call. Immutable: build each combination once and reuse it. */
public final class RequestOptions {
  /** The result of {@link #getFallbackMillis} unless {@link #withFallback} has set one. */
  public static final int NO_FALLBACK = -1;

  /** Confidence 0.999, no forced quorum, and a deadline of one second. */
  public static final RequestOptions DEFAULT =
      new RequestOptions(0.999, false, false, ReadDetail.VALUE, 1000, NO_FALLBACK);

  /** What a read fetches. Each constant includes the previous ones. */
  private enum ReadDetail {
    VALUE,
    WRITE_VERSION,
    METADATA
  }

  private final double confidence;
  private final boolean quorum;
  private final boolean bulk;
  private final ReadDetail readDetail;
  private final int deadlineMillis;
  private final int fallbackMillis;

  private RequestOptions(
      double confidence,
      boolean quorum,
      boolean bulk,
      ReadDetail readDetail,
      int deadlineMillis,
      int fallbackMillis) {
    this.fallbackMillis = fallbackMillis;
    this.readDetail = readDetail;
    this.bulk = bulk;
    this.confidence = confidence;
    this.quorum = quorum;
    this.deadlineMillis = deadlineMillis;
  }

  /** Sets the read confidence: 0 takes the first replica's answer, 1 takes no estimate. */
  public RequestOptions withConfidence(double newConfidence) {
    if (!(newConfidence >= 0 && newConfidence <= 1)) {
      throw new IllegalArgumentException("confidence must be from 0 to 1: " + newConfidence);
    }
    return new RequestOptions(
        newConfidence, quorum, bulk, readDetail, deadlineMillis, fallbackMillis);
  }

  /** Makes reads consult N-W+1 replicas regardless of the gate. */
  public RequestOptions withQuorum(boolean newQuorum) {
    return new RequestOptions(
        confidence, newQuorum, bulk, readDetail, deadlineMillis, fallbackMillis);
  }

  /**
   * Makes writes yield to reads and to other writes: the node paces them, and refuses one that has
   * waited for half its deadline.
   */
  public RequestOptions withBulk(boolean newBulk) {
    return new RequestOptions(
        confidence, quorum, newBulk, readDetail, deadlineMillis, fallbackMillis);
  }

  /** Makes reads fetch {@link ReadResult#getWriteVersion}. They then bypass the near cache. */
  public RequestOptions withWriteVersion(boolean newWriteVersion) {
    return withReadDetail(newWriteVersion ? ReadDetail.WRITE_VERSION : ReadDetail.VALUE);
  }

  /**
   * As {@link #withWriteVersion}, and reads also fetch all of {@link ReadResult#getMetadata}. A
   * node of release 0.3.0 refuses them with {@code ERR}.
   */
  public RequestOptions withMetadata() {
    return withReadDetail(ReadDetail.METADATA);
  }

  private RequestOptions withReadDetail(ReadDetail newDetail) {
    return new RequestOptions(confidence, quorum, bulk, newDetail, deadlineMillis, fallbackMillis);
  }

  /** Sets the time limit of the whole call, including failover. */
  public RequestOptions withDeadline(Duration deadline) {
    if (deadline.compareTo(Duration.ofMillis(1)) < 0
        || deadline.compareTo(Duration.ofMillis(Limits.MAX_DEADLINE_MILLIS)) > 0) {
      throw new IllegalArgumentException(
          "deadline must be from 1 to " + Limits.MAX_DEADLINE_MILLIS + " ms: " + deadline);
    }
    return new RequestOptions(
        confidence, quorum, bulk, readDetail, (int) deadline.toMillis(), fallbackMillis);
  }

  /**
   * Lets a read of keys that has not reached its confidence after {@code delay}, in whole
   * milliseconds, return the answer of confidence 0. That answer has the path {@code FALLBACK}, and
   * states its own confidence. Other calls ignore this option.
   */
  public RequestOptions withFallback(Duration delay) {
    if (delay.isNegative() || delay.compareTo(Duration.ofMillis(Limits.MAX_DEADLINE_MILLIS)) > 0) {
      throw new IllegalArgumentException(
          "fallback must be from 0 to " + Limits.MAX_DEADLINE_MILLIS + " ms: " + delay);
    }
    return new RequestOptions(
        confidence, quorum, bulk, readDetail, deadlineMillis, (int) delay.toMillis());
  }

  public int getFallbackMillis() {
    return fallbackMillis;
  }

  public double getConfidence() {
    return confidence;
  }

  public boolean isQuorum() {
    return quorum;
  }

  public boolean isBulk() {
    return bulk;
  }

  public boolean fetchesWriteVersion() {
    return readDetail != ReadDetail.VALUE;
  }

  public boolean fetchesMetadata() {
    return readDetail == ReadDetail.METADATA;
  }

  public int getDeadlineMillis() {
    return deadlineMillis;
  }
}

package dev.currant.protocol;

import java.util.List;
import java.util.Locale;

/** How the gate established the confidence of a read. */
public enum ReadPath {
  /** One replica answered, and its peers' watermarks prove the answer current. */
  WATERMARK,
  /** One replica answered, and the estimator scored the answer. */
  ESTIMATE,
  /** N-W+1 replicas answered. */
  QUORUM,
  /** The Java client answered from its near cache, under a lease that proves the answer current. */
  LEASE,
  /** The confidence was not reached within the read's {@code FALLBACK}, so one replica answered. */
  FALLBACK;

  /** The paths by which a node answers. */
  public static final List<ReadPath> NODE_PATHS = List.of(WATERMARK, ESTIMATE, QUORUM, FALLBACK);

  private final String wireName = name().toLowerCase(Locale.ROOT);

  public String getWireName() {
    return wireName;
  }
}

package dev.currant.cluster.link;

/** The TCP congestion control that the emulator models; see journal/link-emulator.md. */
public enum CongestionControl {
  /** Random loss stalls the stream but does not shrink the congestion window. */
  BBR,
  /** Random loss also limits throughput, by the response functions of RFC 9438. */
  CUBIC
}

package dev.currant.core.api;

/** When a read asks other replicas. */
public enum ReadFanOut {
  /** Only when the gate refuses the local answer and no watermark is due sooner. */
  LAZY,
  /**
   * With the local read, unless it is estimated at once; the first sufficient set of answers wins.
   * Gains up to the usual gap for a read whose stream stalls while it waits. Off by default,
   * because each read then costs a message to every peer. Use it at low read rates on links that
   * stall often. See journal/read-fan-out.md.
   */
  EAGER
}

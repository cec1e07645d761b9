package dev.currant.simulation.scenario;

/** Which half of the timing assumption a run keeps. */
public enum TimingModel {
  /** Wall clocks agree within the clock error. Link delays may be asymmetric and erratic. */
  SYNCHRONIZED_WALL_CLOCKS,
  /** Link delays are symmetric within the clock error. Wall clocks may be skewed and may step. */
  SYMMETRIC_LINKS,
  /** Neither holds, so only the promises that rest on causality apply. */
  UNCONSTRAINED;

  public boolean allowsWallClockSkew() {
    return this != SYNCHRONIZED_WALL_CLOCKS;
  }

  public boolean allowsAsymmetricLinks() {
    return this != SYMMETRIC_LINKS;
  }
}

package dev.currant.simulation.check;

import dev.currant.protocol.Versions;
import dev.currant.simulation.scenario.Scenario;

/**
 * Checks that a proven read without a token is not older than any read without one that ended
 * before it began. Purge bounds are not ordered in this way.
 */
public final class TokenlessOrderCheck {
  private final Scenario scenario;
  private final long[] returnedVersions;

  public TokenlessOrderCheck(Scenario scenario) {
    this.scenario = scenario;
    this.returnedVersions = new long[scenario.keyCount];
  }

  public long getReturnedVersion(int keyIndex) {
    return returnedVersions[keyIndex];
  }

  /** Records a reply that has reached its client, and returns whether its version is new. */
  public boolean recordVersion(int keyIndex, long version) {
    if (Versions.isPurgeBound(version) || version <= returnedVersions[keyIndex]) {
      return false;
    }
    returnedVersions[keyIndex] = version;
    return true;
  }

  /**
   * Checks a reply of the node with {@code nodeIndex}. If W exceeds N-W+1, a node without a quorum
   * may lack a write of its own: see journal/bug-35-reads-without-token.md.
   *
   * @param floorVersion {@link #getReturnedVersion} when {@code request} was sent
   */
  public void checkVersion(
      long version, long floorVersion, int nodeIndex, boolean hasQuorum, Object request) {
    boolean mayLackOwnWrite =
        !hasQuorum
            && 2 * scenario.writeQuorum > scenario.replicaCount + 1
            && (floorVersion & Versions.REPLICA_INDEX_MASK) == nodeIndex;
    if (version < floorVersion && scenario.isWithinTimingAssumption() && !mayLackOwnWrite) {
      throw new Violation(
          "TOKENLESS_ORDER", "version %d was returned before %s".formatted(floorVersion, request));
    }
  }
}

package dev.currant.client.internal.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.protocol.SessionToken;
import org.junit.jupiter.api.Test;

class VersionTrackerTest {
  private static final int REGION_COUNT = 3;
  private static final int REGION_INDEX = 2;
  private static final int READ_REPLICA_ID = REGION_COUNT + REGION_INDEX;
  private static final long COMMIT_CLOCK = 5;
  private static final long CURRENT_CLOCK = 9;

  @Test
  void sharedTokenCoversAReadReplicasRowAtTheVoter() {
    assertThat(computeSharedClockAtVoter(/* importedClock= */ 0)).isEqualTo(COMMIT_CLOCK);
  }

  /** An expected failure: see journal/bug-1360-cache-hit-exports-incomplete-token.md. */
  @Test
  void knownIssueImportedTokenHidesAReadReplicasCommitClock() {
    assertThat(computeSharedClockAtVoter(/* importedClock= */ COMMIT_CLOCK)).isZero();
  }

  /** Returns the clock that the region's voter checks for a session that hit the reply's row. */
  private static long computeSharedClockAtVoter(long importedClock) {
    SessionToken floor = createToken();
    floor.mergeClock(READ_REPLICA_ID, importedClock);
    SessionToken replyToken = floor.copyToken();
    replyToken.mergeClock(READ_REPLICA_ID, COMMIT_CLOCK);
    replyToken.mergeClock(REGION_INDEX, CURRENT_CLOCK);
    VersionTracker tracker = new VersionTracker(createToken(), null, 0);

    assertThat(tracker.recordToken(replyToken, REGION_INDEX, floor, 0)).isTrue();
    SessionToken sharedToken = createToken();
    tracker.mergeCurrentTokenInto(sharedToken);
    return sharedToken.getHighestForeignClock(REGION_INDEX);
  }

  private static SessionToken createToken() {
    return new SessionToken("cluster", REGION_COUNT);
  }
}

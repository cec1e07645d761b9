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

  /** Bug 1360. */
  @Test
  void importedTokenDoesNotHideAReadReplicasCommitClock() {
    assertThat(computeSharedClockAtVoter(/* importedClock= */ COMMIT_CLOCK))
        .isEqualTo(COMMIT_CLOCK);
  }

  /** The hidden entry may be forged, or may hide a move's fence clock that the rows need. */
  @Test
  void replyIsNotSharedIfAnImportedClockExceedsEveryClockOfANode() {
    SessionToken floor = createToken();
    floor.mergeClock(0, CURRENT_CLOCK + 1);
    SessionToken replyToken = floor.copyToken();
    replyToken.mergeClock(REGION_INDEX, CURRENT_CLOCK);
    VersionTracker tracker = new VersionTracker(createToken(), null, 0);

    assertThat(tracker.recordToken(replyToken, floor, 0)).isFalse();
    SessionToken sharedToken = createToken();
    tracker.mergeCurrentTokenInto(sharedToken);
    assertThat(sharedToken.getHighestForeignClock(REGION_INDEX)).isZero();
  }

  /** Returns the clock that the region's voter checks for a session that hit the reply's row. */
  private static long computeSharedClockAtVoter(long importedClock) {
    SessionToken floor = createToken();
    floor.mergeClock(READ_REPLICA_ID, importedClock);
    SessionToken replyToken = floor.copyToken();
    replyToken.mergeClock(READ_REPLICA_ID, COMMIT_CLOCK);
    replyToken.mergeClock(REGION_INDEX, CURRENT_CLOCK);
    VersionTracker tracker = new VersionTracker(createToken(), null, 0);

    assertThat(tracker.recordToken(replyToken, floor, 0)).isTrue();
    SessionToken sharedToken = createToken();
    tracker.mergeCurrentTokenInto(sharedToken);
    return sharedToken.getHighestForeignClock(REGION_INDEX);
  }

  private static SessionToken createToken() {
    return new SessionToken("cluster", REGION_COUNT);
  }
}

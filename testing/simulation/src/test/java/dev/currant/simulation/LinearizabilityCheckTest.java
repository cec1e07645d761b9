package dev.currant.simulation;

import static dev.currant.simulation.check.LinearizabilityCheck.checkRead;
import static dev.currant.simulation.check.LinearizabilityCheck.checkWrite;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.protocol.Versions;
import dev.currant.simulation.check.LinearizabilityCheck;
import dev.currant.simulation.check.LinearizabilityCheck.Position;
import dev.currant.simulation.check.Violation;
import org.junit.jupiter.api.Test;

class LinearizabilityCheckTest {
  private static final int KEY_INDEX = 3;
  private static final long OLD_VERSION = Versions.FIRST_LIVE_VERSION + 80;
  private static final long NEW_VERSION = OLD_VERSION + 80;

  private final LinearizabilityCheck check = new LinearizabilityCheck();

  @Test
  void olderReadFailsOnlyIfItBeganAfterTheNewerReply() {
    Position concurrentStart = check.getPosition(KEY_INDEX);
    check.recordReply(KEY_INDEX, NEW_VERSION);
    check.recordReply(KEY_INDEX, OLD_VERSION);
    Position laterStart = check.getPosition(KEY_INDEX);

    assertThatNoException().isThrownBy(() -> checkRead(concurrentStart, OLD_VERSION, true, "read"));
    assertThatNoException().isThrownBy(() -> checkRead(laterStart, NEW_VERSION, true, "read"));
    assertThatThrownBy(() -> checkRead(laterStart, OLD_VERSION, true, "read"))
        .isInstanceOf(Violation.class)
        .hasMessageStartingWith("LINEARIZABILITY");
  }

  @Test
  void writeBelowAVersionThatWasReadFails() {
    check.recordReply(KEY_INDEX, NEW_VERSION);

    assertThatThrownBy(() -> checkWrite(check.getPosition(KEY_INDEX), OLD_VERSION, "write"))
        .isInstanceOf(Violation.class);
    assertThatNoException()
        .isThrownBy(() -> checkWrite(check.getPosition(KEY_INDEX + 1), OLD_VERSION, "write"));
  }

  @Test
  void valueBelowAPurgeBoundFailsButItsTombstonePasses() {
    check.recordReply(KEY_INDEX, Versions.computePurgeBound(NEW_VERSION));
    Position start = check.getPosition(KEY_INDEX);

    assertThatThrownBy(() -> checkRead(start, OLD_VERSION, true, "read"))
        .isInstanceOf(Violation.class);
    assertThatNoException().isThrownBy(() -> checkRead(start, OLD_VERSION, false, "read"));
  }
}

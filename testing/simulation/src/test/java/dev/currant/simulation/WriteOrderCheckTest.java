package dev.currant.simulation;

import static dev.currant.protocol.Versions.FIRST_LIVE_VERSION;
import static dev.currant.protocol.Versions.MAX_VERSION;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.simulation.check.WriteOrderCheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteOrderCheckTest {
  private static final long LOW_VERSION = FIRST_LIVE_VERSION + 8;
  private static final long HIGH_VERSION = FIRST_LIVE_VERSION + 16;

  private final WriteOrderCheck check = new WriteOrderCheck();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterWriteOfAnotherKeyMustBeHigher(boolean isFirstAcknowledged) {
    addWrite(
        new WriteOrderCheck.Write(0, 0, 0, 10, 20, MAX_VERSION, isFirstAcknowledged), HIGH_VERSION);
    addWrite(new WriteOrderCheck.Write(1, 0, 1, 21, 30, MAX_VERSION, true), LOW_VERSION);

    assertThatThrownBy(check::checkAllWrites).hasMessageStartingWith("WRITE_ORDER");
  }

  @Test
  void concurrentWritesAndOtherShardsAreNotOrdered() {
    addWrite(new WriteOrderCheck.Write(0, 0, 0, 10, 20, MAX_VERSION, true), HIGH_VERSION);
    addWrite(new WriteOrderCheck.Write(1, 0, 1, 19, 30, MAX_VERSION, true), LOW_VERSION);
    addWrite(new WriteOrderCheck.Write(2, 1, 2, 31, 40, MAX_VERSION, true), LOW_VERSION);

    assertThatNoException().isThrownBy(check::checkAllWrites);
  }

  @Test
  void conditionalWriteMustNotReplaceOneThatIsAcknowledgedLater() {
    addWrite(new WriteOrderCheck.Write(0, 0, 0, 15, 20, FIRST_LIVE_VERSION, false), HIGH_VERSION);
    addWrite(new WriteOrderCheck.Write(1, 0, 0, 10, 30, MAX_VERSION, true), LOW_VERSION);

    assertThatThrownBy(check::checkAllWrites).hasMessageStartingWith("CONDITIONAL_WRITES");
  }

  private void addWrite(WriteOrderCheck.Write write, long version) {
    check.addWrite(write);
    check.recordVersion(write.writeId(), version);
  }
}

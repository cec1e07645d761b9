package dev.currant.simulation.check;

import static dev.currant.history.ReadRecord.MISSING_VALUE;
import static dev.currant.simulation.check.UpdateCheck.NO_OBSERVATION;
import static dev.currant.simulation.check.UpdateCheck.NO_SESSION;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.currant.simulation.check.UpdateCheck.Effect;
import dev.currant.simulation.check.UpdateCheck.Kind;
import dev.currant.simulation.check.UpdateCheck.Operation;
import java.util.List;
import org.assertj.core.api.AbstractThrowableAssert;
import org.junit.jupiter.api.Test;

/** Unless a test gives times, all operations are concurrent. */
class UpdateCheckTest {
  @Test
  void acceptsAChainWithAnUnknownUpdateAndARewrite() {
    assertThatCheck(
            createWrite(1, 8),
            createUnanswered(Effect.UNKNOWN, 2),
            createUpdate(3, 2, 24),
            createRead(3, 32, 20))
        .doesNotThrowAnyException();
  }

  @Test
  void rejectsTwoUpdatesOfOneValue() {
    assertThatCheck(createWrite(1, 8), createUpdate(2, 1, 16), createUpdate(3, 1, 24))
        .hasMessageStartingWith("LOST_UPDATE");
    assertThatCheck(createUpdate(2, MISSING_VALUE, 16), createUpdate(3, MISSING_VALUE, 24))
        .hasMessageStartingWith("LOST_UPDATE");
  }

  @Test
  void rejectsAnUnknownUpdateThatAppliedTwice() {
    assertThatCheck(
            createUnanswered(Effect.UNKNOWN, 1), createUpdate(2, 1, 16), createRead(1, 24, 20))
        .hasMessageStartingWith("LOST_UPDATE");
  }

  @Test
  void rejectsAMissedWriteUnlessAConcurrentWriteHidesIt() {
    assertThatCheck(createWrite(1, 8), createWrite(2, 16), createUpdate(3, 1, 24))
        .hasMessageStartingWith("LOST_UPDATE");
    assertThatCheck(
            createWrite(1, 8), createWrite(2, 16), createUpdate(3, 1, 24), createWrite(4, 32))
        .doesNotThrowAnyException();
  }

  @Test
  void rejectsTheValueOfARefusedUpdate() {
    assertThatCheck(createUnanswered(Effect.NONE, 1), createRead(1, 8, 20))
        .hasMessageStartingWith("UPDATE_VALUE");
  }

  @Test
  void rejectsAStaleQuorumRead() {
    assertThatCheck(createWrite(1, 8), createUpdate(2, 1, 16), createRead(1, 8, 20))
        .hasMessageStartingWith("UPDATE_ORDER");
  }

  private static AbstractThrowableAssert<?, ?> assertThatCheck(Operation... operations) {
    UpdateCheck check = new UpdateCheck();
    List.of(operations).forEach(check::addOperation);
    return assertThatCode(check::checkAllKeys);
  }

  private static Operation createWrite(int valueId, long version) {
    return new Operation(
        Kind.WRITE, 0, NO_SESSION, 0, 10, Effect.APPLIED, valueId, NO_OBSERVATION, version);
  }

  private static Operation createUpdate(int valueId, int observedId, long version) {
    return new Operation(
        Kind.UPDATE, 0, NO_SESSION, 0, 10, Effect.APPLIED, valueId, observedId, version);
  }

  private static Operation createUnanswered(Effect effect, int valueId) {
    return new Operation(Kind.UPDATE, 0, NO_SESSION, 0, 10, effect, valueId, NO_OBSERVATION, 0);
  }

  private static Operation createRead(int observedId, long version, long sentNanos) {
    return new Operation(
        Kind.QUORUM_READ,
        0,
        NO_SESSION,
        sentNanos,
        sentNanos + 10,
        Effect.NONE,
        MISSING_VALUE,
        observedId,
        version);
  }
}

package dev.currant.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.WaitReason;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.SessionToken;
import dev.currant.server.io.AbandonmentDetector;
import dev.currant.server.replica.SystemClock;
import dev.currant.server.resp.RespWriter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test starts with one write of a key that runs on a route that keeps the order. */
final class KeyLaneTest implements KeyLane.Runner {
  private static final WriteRoute SOURCE = new WriteRoute.Forwarded(0, /* keepsOrder= */ true);
  private static final WriteRoute DESTINATION = new WriteRoute.Forwarded(1, /* keepsOrder= */ true);
  private static final WriteRoute ANY_VOTER = new WriteRoute.Forwarded(0, /* keepsOrder= */ false);

  private final List<Operation> attempts = new ArrayList<>();
  private final KeyLane lane = new KeyLane(this, () -> {});
  private WriteRoute route = SOURCE;
  private boolean sendsPlainSets;
  private final Operation first = addWrite();

  @Test
  void writeTakesAnotherRouteOnlyAfterAnEarlierOneThatIsRefusedLate() {
    route = DESTINATION;
    Operation second = addWrite();
    assertThat(attempts).containsExactly(first);

    lane.requeueWrite(first);

    assertThat(attempts).containsExactly(first, first, second);
  }

  @Test
  void writeTakesAnotherRouteOnceTheEarlierOnesHaveEnded() {
    Operation second = addWrite();
    route = DESTINATION;
    Operation third = addWrite();
    first.completeOperation(Outcome.createWrite(1));
    assertThat(attempts).containsExactly(first, second);

    second.completeOperation(Outcome.createWrite(2));

    assertThat(attempts).containsExactly(first, second, third);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusedWriteIsNotRepeatedAfterALaterOneMayHaveAVersion(boolean isAcknowledged) {
    Operation second = addWrite();
    lane.requeueWrite(first);

    second.completeOperation(
        isAcknowledged ? Outcome.createWrite(1) : Outcome.createFailure(ErrorCode.UNKNOWN, ""));

    assertThat(attempts).containsExactly(first, second);
    assertThat(first.getOutcome().errorCode).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void newWriteWaitsBehindARefusedOne() {
    Operation second = addWrite();
    lane.requeueWrite(second);
    Operation third = addWrite();
    assertThat(attempts).containsExactly(first, second);

    first.completeOperation(Outcome.createWrite(1));

    assertThat(attempts).containsExactly(first, second, second, third);
  }

  @Test
  void refusedSetsAreForwardedAsTheLastOfThem() {
    sendsPlainSets = true;
    Operation second = addWrite();
    route = ANY_VOTER;
    lane.requeueWrite(second);
    lane.requeueWrite(first);

    second.completeOperation(Outcome.createWrite(1));

    assertThat(attempts).containsExactly(first, second, second);
    assertThat(first.getOutcome().isFailure()).isFalse();
  }

  @Override
  public void beginPipeline() {}

  @Override
  public void executeTask(Runnable task) {
    task.run();
  }

  @Override
  public void startRead(Operation read) {
    attempts.add(read);
  }

  @Override
  public WriteRoute selectRoute(Operation write) {
    return route;
  }

  @Override
  public void attemptWrite(Operation write, WriteRoute selectedRoute) {
    attempts.add(write);
  }

  private Operation addWrite() {
    KeyOrder order =
        new KeyOrder(null, new AbandonmentDetector(new EmbeddedChannel(), new SystemClock()));
    KeyRequest request =
        new KeyRequest(null, null, order, new RequestSettings(new SessionToken("cluster", 3))) {
          @Override
          boolean isPlainSet() {
            return sendsPlainSets;
          }

          @Override
          boolean needsOrder() {
            return false;
          }

          @Override
          void beginWait(Operation operation, WaitReason nextReason) {}

          @Override
          protected void writeReply(RespWriter writer) {}
        };
    Operation write = new Operation(request, new byte[1], 0, true, null);
    lane.addOperation(write);
    return write;
  }
}

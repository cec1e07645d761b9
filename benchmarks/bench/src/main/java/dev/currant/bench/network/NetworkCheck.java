package dev.currant.bench.network;

import dev.currant.bench.runtime.Timeline;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;

/**
 * Sends one client's standard reads to {@link Responder}s, with the Java client's fan-out and send
 * interval and the benchmark's timing method. It has no TLS, writes or hedges. One thread owns it.
 */
public final class NetworkCheck {
  private static final int PAGE_SIZE = 20;
  private static final long SEND_INTERVAL_NANOS = 1 << 21;
  private static final long POLL_INTERVAL_NANOS = 200_000;
  private static final int DRAIN_TIMEOUT_SECONDS = 10;

  /**
   * The traffic of a check.
   *
   * @param responders responder i replaces a copy of shard i modulo {@code shardCount}. A shard's
   *     copies take turns of one second.
   * @param hitRatio the share of the items that need no packet
   */
  public record Plan(
      List<InetSocketAddress> responders,
      int shardCount,
      double readsPerSecond,
      double hitRatio,
      double warmUpSeconds,
      double durationSeconds) {
    public Plan {
      if (shardCount < 1 || responders.size() % shardCount != 0) {
        throw new IllegalArgumentException(
            "--shards is %d; it must divide the %d responders"
                .formatted(shardCount, responders.size()));
      }
    }
  }

  /** The requests' latencies, and each responder's round trips, after the warm-up. */
  public record Result(Histogram requestMicros, List<Histogram> roundTripMicros) {}

  private final class Request {
    private final long scheduledNanos;
    private int remainingItemCount;

    Request(long scheduledNanos, int itemCount) {
      this.scheduledNanos = scheduledNanos;
      this.remainingItemCount = itemCount;
    }

    void completeItem() {
      if (--remainingItemCount == 0) {
        requestMicros.recordValue((System.nanoTime() - scheduledNanos) / 1000);
      }
    }
  }

  private final Plan plan;
  private final SplittableRandom random;
  private final List<ResponderConnection> connections = new ArrayList<>();
  private final Histogram requestMicros = new Histogram(2);
  private final int[] firstTurnIndexes;

  private NetworkCheck(Plan plan, SplittableRandom random) {
    this.plan = plan;
    this.random = random;
    this.firstTurnIndexes = random.ints(plan.shardCount(), 0, plan.responders().size()).toArray();
  }

  public static Result runCheck(Plan plan, SplittableRandom random) throws IOException {
    NetworkCheck check = new NetworkCheck(plan, random);
    try (Selector selector = Selector.open()) {
      for (InetSocketAddress address : plan.responders()) {
        check.connections.add(new ResponderConnection(address, selector));
      }
      check.sendTraffic(selector, plan.warmUpSeconds());
      List<Histogram> roundTrips =
          check.connections.stream().map(connection -> connection.roundTripMicros).toList();
      roundTrips.forEach(Histogram::reset);
      check.requestMicros.reset();
      check.sendTraffic(selector, plan.durationSeconds());
      return new Result(check.requestMicros, roundTrips);
    } finally {
      for (ResponderConnection connection : check.connections) {
        connection.close();
      }
    }
  }

  /** Returns when every request of the next {@code seconds} has been answered. */
  private void sendTraffic(Selector selector, double seconds) throws IOException {
    double requestsPerSecond = plan.readsPerSecond() / 2 * (1 + 1.0 / PAGE_SIZE);
    long arrivalNanos = System.nanoTime();
    long sendNanos = arrivalNanos;
    long endNanos = arrivalNanos + Timeline.convertToNanos(seconds);
    while (arrivalNanos < endNanos || isDraining(endNanos)) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      selector.selectNow();
      for (SelectionKey key : selector.selectedKeys()) {
        ((ResponderConnection) key.attachment()).receiveReplies();
      }
      selector.selectedKeys().clear();
      long nowNanos = System.nanoTime();
      while (arrivalNanos < Math.min(nowNanos, endNanos)) {
        startRequest(arrivalNanos);
        arrivalNanos += Timeline.convertToNanos(random.nextExponential() / requestsPerSecond);
      }
      if (nowNanos > sendNanos) {
        sendNanos = nowNanos | (SEND_INTERVAL_NANOS - 1);
        for (ResponderConnection connection : connections) {
          connection.sendItems(nowNanos);
        }
      }
    }
  }

  private boolean isDraining(long endNanos) throws IOException {
    for (ResponderConnection connection : connections) {
      if (connection.hasUnansweredItems()) {
        if (System.nanoTime() - endNanos > Timeline.convertToNanos(DRAIN_TIMEOUT_SECONDS)) {
          throw new IOException(
              "responder %s has not answered after %d s"
                  .formatted(connection.address, DRAIN_TIMEOUT_SECONDS));
        }
        return true;
      }
    }
    return false;
  }

  private void startRequest(long scheduledNanos) {
    int itemCount = random.nextInt(PAGE_SIZE + 1) == 0 ? PAGE_SIZE : 1;
    Request request = new Request(scheduledNanos, itemCount);
    for (int index = 0; index < itemCount; index++) {
      if (random.nextDouble() < plan.hitRatio()) {
        request.completeItem();
        continue;
      }
      int shardIndex = random.nextInt(plan.shardCount());
      long turnIndex = firstTurnIndexes[shardIndex] + scheduledNanos / 1_000_000_000;
      connections
          .get(Math.floorMod(turnIndex * plan.shardCount() + shardIndex, connections.size()))
          .enqueueItem(request::completeItem);
    }
  }
}

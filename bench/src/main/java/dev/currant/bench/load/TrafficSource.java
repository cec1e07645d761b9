package dev.currant.bench.load;

import dev.currant.bench.runtime.TaskGroup;
import dev.currant.bench.runtime.Timeline;
import dev.currant.bench.scenario.Traffic;
import dev.currant.client.RequestOptions;
import dev.currant.client.Session;
import dev.currant.history.ReadRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;
import org.jspecify.annotations.Nullable;

/**
 * Turns one open-loop traffic entry into arrival processes. Each process has its own random
 * generator; the state that the regions' threads share is thread-safe.
 */
final class TrafficSource {
  private static final double READ_ZIPF_EXPONENT = 0.99;
  private static final double WRITE_ZIPF_EXPONENT = 0.6;

  /** A session between two of its requests. It uses one key, so that it rereads what it wrote. */
  private record IdleSession(int sessionId, @Nullable String token) {}

  private final Traffic traffic;
  private final int trafficIndex;
  private final ClientSet clients;
  private final TaskGroup tasks;
  private final AtomicInteger nextSessionId;
  private final List<RequestOptions> readOptions;
  private final ReadRecord.Mode readMode;
  private final AtomicLong sequentialWriteCount = new AtomicLong();

  /** A stack, so that a session's next request follows its last as soon as possible. */
  private final Deque<IdleSession> idleSessions = new ConcurrentLinkedDeque<>();

  TrafficSource(
      Traffic traffic,
      int trafficIndex,
      ClientSet clients,
      TaskGroup tasks,
      AtomicInteger nextSessionId) {
    this.traffic = traffic;
    this.trafficIndex = trafficIndex;
    this.clients = clients;
    this.tasks = tasks;
    this.nextSessionId = nextSessionId;
    this.readOptions =
        traffic.confidences().stream()
            .map(
                confidence ->
                    RequestOptions.DEFAULT
                        .withConfidence(confidence)
                        .withQuorum(traffic.isQuorum()))
            .toList();
    this.readMode = traffic.isQuorum() ? ReadRecord.Mode.QUORUM : ReadRecord.Mode.DYNAMIC;
  }

  List<ArrivalProcess> createProcesses(
      int regionIndex, Timeline timeline, SplittableRandom random) {
    RecordingClient client = clients.getClient(regionIndex);
    List<ArrivalProcess> processes = new ArrayList<>();
    if (traffic.readsPerSecond() > 0 && traffic.readRegions().contains(regionIndex)) {
      // Half of the items are read singly, and half in pages.
      double itemRate = traffic.readsPerSecond() / traffic.readRegions().size() / 2;
      for (int itemCount : new int[] {1, traffic.pageSize()}) {
        LongConsumer action = createReadAction(client, itemCount, random.split());
        processes.add(
            new ArrivalProcess(
                traffic.timing(), timeline, itemRate / itemCount, random.split(), action));
      }
    }
    if (traffic.writesPerSecond() > 0 && traffic.writeRegions().contains(regionIndex)) {
      double rate = traffic.writesPerSecond() / traffic.writeRegions().size();
      LongConsumer action = createWriteAction(client, random.split());
      processes.add(new ArrivalProcess(traffic.timing(), timeline, rate, random.split(), action));
    }
    return processes;
  }

  private LongConsumer createReadAction(
      RecordingClient client, int itemCount, SplittableRandom random) {
    DiscreteSampler keys = createKeySampler(READ_ZIPF_EXPONENT, random);
    return scheduledNanos -> {
      RequestOptions options = drawElement(readOptions, random);
      if (traffic.kind() == Traffic.Kind.SESSIONS) {
        sendSessionRequest(
            client,
            options,
            scheduledNanos,
            (call, keyIndex) -> client.sendRead(call, new int[] {keyIndex}, readMode));
        return;
      }
      int[] keyIndexes = new int[itemCount];
      Arrays.setAll(keyIndexes, _ -> keys.sample());
      tasks.watchFuture(
          client.sendRead(
              client.createCall(options, trafficIndex, scheduledNanos), keyIndexes, readMode));
    };
  }

  private LongConsumer createWriteAction(RecordingClient client, SplittableRandom random) {
    DiscreteSampler keys = createKeySampler(WRITE_ZIPF_EXPONENT, random);
    return scheduledNanos -> {
      boolean isDelete = random.nextDouble() < traffic.deleteShare();
      var call = client.createCall(RequestOptions.DEFAULT, trafficIndex, scheduledNanos);
      switch (traffic.kind()) {
        case SESSIONS ->
            sendSessionRequest(
                client,
                call.options(),
                scheduledNanos,
                (sessionCall, keyIndex) -> client.sendWrite(sessionCall, keyIndex, isDelete));
        case REPRICE, FOLLOWERS -> sendSequentialWrite(client, call, isDelete, random);
        case STANDARD, SALE, BULK, IMPORT ->
            tasks.watchFuture(client.sendWrite(call, keys.sample(), isDelete));
      }
    };
  }

  private void sendSequentialWrite(
      RecordingClient client,
      RecordingClient.Call call,
      boolean isDelete,
      SplittableRandom random) {
    long keyOffset = sequentialWriteCount.getAndIncrement();
    if (keyOffset >= traffic.keyCount()) {
      return;
    }
    int keyIndex = traffic.firstKeyIndex() + (int) keyOffset;
    CompletableFuture<Long> write = client.sendWrite(call, keyIndex, isDelete);
    if (traffic.kind() == Traffic.Kind.REPRICE) {
      tasks.watchFuture(write);
      return;
    }
    RecordingClient follower = clients.getClient(drawElement(traffic.readRegions(), random));
    RequestOptions options = drawElement(readOptions, random);
    tasks.watchFuture(
        write.thenAccept(
            version -> {
              if (version != RecordingClient.FAILED) {
                var followerCall = follower.createCall(options, trafficIndex, System.nanoTime());
                tasks.watchFuture(follower.sendRead(followerCall, new int[] {keyIndex}, readMode));
              }
            }));
  }

  /** Continues an idle session in the client's region, as a web server does with a cookie. */
  private void sendSessionRequest(
      RecordingClient client,
      RequestOptions options,
      long scheduledNanos,
      BiFunction<RecordingClient.Call, Integer, CompletableFuture<?>> request) {
    IdleSession idle =
        Objects.requireNonNullElseGet(
            idleSessions.pollFirst(), () -> new IdleSession(nextSessionId.getAndIncrement(), null));
    Session session = client.createSession();
    if (idle.token() != null) {
      session.importToken(idle.token());
    }
    var call =
        new RecordingClient.Call(session, idle.sessionId(), options, trafficIndex, scheduledNanos);
    int keyIndex = traffic.firstKeyIndex() + idle.sessionId() % traffic.keyCount();
    tasks.watchFuture(
        request
            .apply(call, keyIndex)
            .thenRun(
                () ->
                    idleSessions.addFirst(
                        new IdleSession(idle.sessionId(), session.exportToken()))));
  }

  private DiscreteSampler createKeySampler(double zipfExponent, SplittableRandom random) {
    if (traffic.kind() != Traffic.Kind.STANDARD) {
      return () -> traffic.firstKeyIndex() + random.nextInt(traffic.keyCount());
    }
    DiscreteSampler ranks =
        RejectionInversionZipfSampler.of(random::nextLong, traffic.keyCount(), zipfExponent);
    return () -> ranks.sample() - 1;
  }

  private static <T> T drawElement(List<T> elements, SplittableRandom random) {
    return elements.get(random.nextInt(elements.size()));
  }
}

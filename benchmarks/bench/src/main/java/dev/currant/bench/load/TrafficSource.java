package dev.currant.bench.load;

import dev.currant.bench.mix.KeyDistribution;
import dev.currant.bench.mix.OpenLoop;
import dev.currant.bench.runtime.TaskGroup;
import dev.currant.bench.scenario.ClientMode;
import dev.currant.bench.scenario.Traffic;
import dev.currant.client.RequestOptions;
import dev.currant.client.Session;
import dev.currant.history.ReadRecord;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns one open-loop traffic entry into requests. Each region has its own random generator; the
 * state that the regions' threads share is thread-safe.
 */
final class TrafficSource {
  /** A session between two of its requests. It uses one key, so that it rereads what it wrote. */
  private record IdleSession(int sessionId, @Nullable String token) {}

  private final Traffic traffic;
  private final @Nullable CheckoutSource checkout;
  private final ExpirySource expiry;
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
    this.expiry = new ExpirySource(traffic);
    this.checkout =
        traffic.kind() == Traffic.Kind.CHECKOUT ? new CheckoutSource(traffic, clients) : null;
    this.nextSessionId = nextSessionId;
    this.readOptions =
        traffic.confidences().stream()
            .map(
                confidence ->
                    RequestOptions.DEFAULT
                        .withConfidence(confidence)
                        .withQuorum(traffic.isQuorum()))
            .map(
                options ->
                    traffic.hasFallback()
                        ? options.withFallback(Duration.ofMillis(traffic.fallbackMillis()))
                        : options)
            .toList();
    this.readMode = traffic.isQuorum() ? ReadRecord.Mode.QUORUM : ReadRecord.Mode.DYNAMIC;
  }

  void addSourcesTo(OpenLoop loop, int regionIndex, SplittableRandom random) {
    RecordingClient client = clients.getClient(regionIndex);
    if (traffic.readsPerSecond() > 0 && traffic.readRegions().contains(regionIndex)) {
      loop.addSources(
          traffic.timing(),
          OpenLoop.createReadSources(
              traffic.readsPerSecond() / traffic.readRegions().size(),
              traffic.pageSize(),
              offsetRanks(getDistribution().createReadRankSampler(traffic.keyCount(), random)),
              (keyIndexes, scheduledNanos) ->
                  sendRead(client, keyIndexes, drawElement(readOptions, random), scheduledNanos)));
    }
    if (traffic.writesPerSecond() > 0 && traffic.writeRegions().contains(regionIndex)) {
      double rate = traffic.writesPerSecond() / traffic.writeRegions().size();
      loop.addSources(
          traffic.timing(), List.of(new OpenLoop.Source(rate, createWriteAction(client, random))));
    }
  }

  Stream<CheckoutSource> streamCheckout() {
    return Stream.ofNullable(checkout);
  }

  private void sendRead(
      RecordingClient client, int[] keyIndexes, RequestOptions options, long scheduledNanos) {
    if (traffic.kind() == Traffic.Kind.SESSIONS) {
      sendSessionRequest(
          client,
          options,
          scheduledNanos,
          (call, keyIndex) -> client.sendRead(call, new int[] {keyIndex}, readMode));
    } else if (traffic.kind() == Traffic.Kind.EXPIRY) {
      var call = client.createCall(traffic.client(), options, trafficIndex, scheduledNanos);
      tasks.watchFuture(expiry.sendRead(client, call, keyIndexes[0]));
    } else {
      var call = client.createCall(traffic.client(), options, trafficIndex, scheduledNanos);
      tasks.watchFuture(
          checkout == null
              ? client.sendRead(call, keyIndexes, readMode)
              : checkout.sendRead(client, call));
    }
  }

  private LongConsumer createWriteAction(RecordingClient client, SplittableRandom random) {
    IntSupplier keys =
        offsetRanks(getDistribution().createWriteRankSampler(traffic.keyCount(), random));
    return scheduledNanos -> {
      boolean isDelete = random.nextDouble() < traffic.deleteShare();
      var call =
          client.createCall(traffic.client(), RequestOptions.DEFAULT, trafficIndex, scheduledNanos);
      switch (traffic.kind()) {
        case SESSIONS ->
            sendSessionRequest(
                client,
                call.options(),
                scheduledNanos,
                (sessionCall, keyIndex) -> client.sendWrite(sessionCall, keyIndex, isDelete));
        case CHECKOUT ->
            tasks.watchFuture(Objects.requireNonNull(checkout).sendDecrement(client, call));
        case EXPIRY -> tasks.watchFuture(expiry.sendWrite(client, call));
        case REPRICE, FOLLOWERS -> sendSequentialWrite(client, call, isDelete, random);
        case STANDARD, SALE, BULK, IMPORT ->
            tasks.watchFuture(client.sendWrite(call, keys.getAsInt(), isDelete));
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
                var followerCall =
                    follower.createCall(traffic.client(), options, trafficIndex, System.nanoTime());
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
        new RecordingClient.Call(
            ClientMode.JAVA, session, idle.sessionId(), options, trafficIndex, scheduledNanos);
    int keyIndex = traffic.firstKeyIndex() + idle.sessionId() % traffic.keyCount();
    tasks.watchFuture(
        request
            .apply(call, keyIndex)
            .thenRun(
                () ->
                    idleSessions.addFirst(
                        new IdleSession(idle.sessionId(), session.exportToken()))));
  }

  private KeyDistribution getDistribution() {
    return (traffic.kind() == Traffic.Kind.STANDARD || traffic.kind() == Traffic.Kind.EXPIRY)
        ? KeyDistribution.ZIPF
        : KeyDistribution.UNIFORM;
  }

  private IntSupplier offsetRanks(IntSupplier ranks) {
    return () -> traffic.firstKeyIndex() + ranks.getAsInt();
  }

  private static <T> T drawElement(List<T> elements, SplittableRandom random) {
    return elements.get(random.nextInt(elements.size()));
  }
}

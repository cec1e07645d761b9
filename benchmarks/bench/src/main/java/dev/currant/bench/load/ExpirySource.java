package dev.currant.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.currant.bench.scenario.Traffic;
import dev.currant.client.Expiry;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Sends the requests of one {@code expiry} traffic entry. It checks no reply. Thread-safe. */
final class ExpirySource {
  private static final Expiry EXPIRY = Expiry.createRelative(Duration.ofSeconds(2));
  private static final byte[] VALUE = new byte[200];

  private final Traffic traffic;
  private final AtomicLong writeCount = new AtomicLong();

  ExpirySource(Traffic traffic) {
    this.traffic = traffic;
  }

  CompletableFuture<?> sendWrite(RecordingClient client, RecordingClient.Call call) {
    byte[] key =
        createKey(traffic.firstKeyIndex() + writeCount.getAndIncrement() % traffic.keyCount());
    return client.measureRequest(
        call,
        key,
        /* isWrite= */ true,
        () -> call.commands().setAsync(key, VALUE, EXPIRY, call.options()));
  }

  CompletableFuture<?> sendRead(RecordingClient client, RecordingClient.Call call, int keyIndex) {
    byte[] key = createKey(keyIndex);
    return client.measureRequest(
        call, key, /* isWrite= */ false, () -> call.commands().getAsync(key, call.options()));
  }

  private static byte[] createKey(long keyIndex) {
    return ("expiring:" + keyIndex).getBytes(US_ASCII);
  }
}

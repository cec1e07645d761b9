package dev.currant.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.client.Change;
import dev.currant.client.ChangePage;
import dev.currant.client.CurrantClient;
import dev.currant.client.CurrantException;
import dev.currant.client.RequestOptions;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Applies changes in the order of their arrival, without looking at versions. */
final class ChangeConsumer {
  private static final RequestOptions LONG_DEADLINE =
      RequestOptions.DEFAULT.withConfidence(1).withDeadline(Duration.ofSeconds(30));

  final Map<String, Change> rows = new HashMap<>();
  String cursor;
  private final Map<String, Long> acknowledgedVersions;
  private final BooleanSupplier stopped;

  /** A page that fails is repeated until {@code stopped} is true. */
  ChangeConsumer(
      CurrantClient client, Map<String, Long> acknowledgedVersions, BooleanSupplier stopped) {
    this.cursor = client.fetchChangeCursor(LONG_DEADLINE);
    this.acknowledgedVersions = acknowledgedVersions;
    this.stopped = stopped;
  }

  /** Reads to the end of a pass, which must cover the writes acknowledged before it. */
  void checkPass(CurrantClient client, int rowLimit) {
    Map<String, Long> expectedVersions = Map.copyOf(acknowledgedVersions);
    boolean caughtUp = false;
    while (!caughtUp) {
      try {
        ChangePage page = client.readChanges(cursor, rowLimit, LONG_DEADLINE);
        assertThat(page.changes()).hasSizeLessThanOrEqualTo(rowLimit);
        page.changes().forEach(change -> rows.put(new String(change.key(), UTF_8), change));
        cursor = page.nextCursor();
        caughtUp = page.caughtUp();
      } catch (CurrantException.UnavailableException | CurrantException.DeadlineException error) {
        if (stopped.getAsBoolean()) {
          throw error;
        }
      }
    }
    assertThat(expectedVersions.entrySet())
        .noneMatch(
            write ->
                !rows.containsKey(write.getKey())
                    || rows.get(write.getKey()).version() < write.getValue());
  }
}

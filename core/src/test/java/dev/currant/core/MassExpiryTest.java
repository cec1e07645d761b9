package dev.currant.core;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.RowAttributes;
import dev.currant.core.time.Times;
import dev.currant.core.update.Update;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Bug 904: a scan reads many overdue rows at once, and each read requests a rewrite. */
class MassExpiryTest {
  private static final int ROW_COUNT = 8_000;

  private final MemoryShard shard = new MemoryShard(2, AckHold.ALWAYS, 20, new SplittableRandom(1));
  private final List<String> failures = new ArrayList<>();
  private int pendingCount;

  @Test
  void readsOfManyOverdueRowsFailNoWriteOfAnotherKey() {
    shard.runUntilServing();
    shard.runSteps(600);
    shard.maxPacketsPerStep = 2;
    MemoryHost host = shard.hosts.getFirst();
    long version = (host.replica.getShardClock() - 2 * Times.SECOND) & -8;
    RowAttributes attributes = RowAttributes.NONE.withDeadline(version / Times.MILLISECOND + 1);
    RequestOptions readOptions = new RequestOptions();
    readOptions.timeoutNanos = 5 * Times.SECOND;
    host.reader.beginPipeline();
    for (int index = 0; index < ROW_COUNT; index++) {
      byte[] key = ("sale:" + index).getBytes(US_ASCII);
      Entry row = new Entry(key, new byte[1], version + 8L * index, attributes);
      shard.hosts.forEach(voter -> voter.storeRow(row));
      host.reader.readAsync(key, Slots.computeSlot(key), readOptions, new Recorder<ReadResult>());
    }

    RequestOptions options = new RequestOptions();
    options.timeoutNanos = 800 * Times.MILLISECOND;
    List<Update> updates = List.of(new Update.Increment(null, 1, 0, Long.MAX_VALUE));
    for (int round = 0; round < 20; round++) {
      shard.runSteps(50);
      host.replica.submitWrite("price".getBytes(US_ASCII), new byte[1], options, new Recorder<>());
      host.replica.submitUpdates("stock".getBytes(US_ASCII), updates, options, new Recorder<>());
    }
    shard.runUntil(() -> pendingCount == 0);

    assertThat(failures).isEmpty();
  }

  private final class Recorder<T> implements RequestCallback<T> {
    Recorder() {
      pendingCount++;
    }

    @Override
    public void onSuccess(T result) {
      pendingCount--;
    }

    @Override
    public void onFailure(ErrorCode code, String message) {
      pendingCount--;
      failures.add(code + " " + message);
    }
  }
}

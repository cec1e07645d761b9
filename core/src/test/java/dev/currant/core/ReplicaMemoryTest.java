package dev.currant.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.ReadResult;
import dev.currant.core.api.ReplicaState;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What peers can make a replica keep in memory. */
class ReplicaMemoryTest {
  private static final int KEY_COUNT = 200;

  private final MemoryShard shard = new MemoryShard(2, AckHold.ALWAYS, 1, new SplittableRandom(1));
  private final MemoryHost writer = shard.hosts.getFirst();
  private final MemoryHost host = shard.hosts.getLast();

  @Test
  void recoveringVoterThatHearsOnePeerKeepsNoCommittedEntryPending() {
    host.fetchStalled = true;
    shard.isLinkCut = (senderIndex, receiverIndex) -> senderIndex != 0 && receiverIndex != 0;
    shard.runUntil(() -> writer.replica.getState() == ReplicaState.SERVING);

    writeKeys();
    shard.runSteps(500);

    assertThat(host.replica.getState()).isEqualTo(ReplicaState.RECOVERING);
    assertThat(host.replica.describeStatus()).containsEntry("pending_entries", "0");
  }

  @Test
  void stalledDiskRefusesReadsOfNewRowsBeyondALimit() {
    shard.runUntilServing();
    host.diskStalled = true;

    List<ErrorCode> errorCodes = List.of();
    for (int roundIndex = 0; roundIndex < 150 && errorCodes.isEmpty(); roundIndex++) {
      writeKeys();
      errorCodes = readKeys();
    }

    assertThat(errorCodes).containsOnly(ErrorCode.UNAVAILABLE);
    host.diskStalled = false;
    shard.runSteps(100);
    assertThat(readKeys()).isEmpty();
  }

  @Test
  void pendingEntriesStopGrowingWhileTheDiskIsStalled() {
    shard.runUntilServing();
    host.diskStalled = true;
    List<String> pendingCounts = new ArrayList<>();

    for (int roundIndex = 0; roundIndex < 200; roundIndex++) {
      writeKeys();
      pendingCounts.add(host.replica.describeStatus().get("pending_entries"));
    }

    assertThat(pendingCounts.getLast()).isEqualTo(pendingCounts.get(120));
  }

  @Test
  void requestsThatWaitForAStalledDiskShareOneFuture() {
    shard.runUntilServing();
    host.diskStalled = true;
    shard.runSteps(500);
    CompletableFuture<Long> flush = host.replica.flushVisibleRows();
    shard.runSteps(500);

    assertThat(host.replica.flushVisibleRows()).isSameAs(flush).isNotDone();
    long clock = host.replica.getSessionClock();
    host.diskStalled = false;
    shard.runUntil(flush::isDone);
    assertThat(flush.join()).isGreaterThan(clock);
  }

  private void writeKeys() {
    List<Long> versions = new ArrayList<>();
    for (int keyIndex = 0; keyIndex < KEY_COUNT; keyIndex++) {
      writer.startWrite(createKey(keyIndex), new byte[1000], versions::add);
    }
    shard.runUntil(() -> versions.size() == KEY_COUNT);
  }

  private List<ErrorCode> readKeys() {
    List<ErrorCode> errorCodes = new ArrayList<>();
    List<ReadResult> results = new ArrayList<>();
    RequestOptions options = new RequestOptions();
    options.quorum = true;
    host.reader.beginPipeline();
    for (int keyIndex = 0; keyIndex < KEY_COUNT; keyIndex++) {
      byte[] key = createKey(keyIndex);
      host.reader.readAsync(
          key,
          Slots.computeSlot(key),
          options,
          new RequestCallback<>() {
            @Override
            public void onSuccess(ReadResult result) {
              results.add(result);
            }

            @Override
            public void onFailure(ErrorCode code, String message) {
              errorCodes.add(code);
            }
          });
    }
    shard.runUntil(() -> results.size() + errorCodes.size() == KEY_COUNT);
    return errorCodes;
  }

  private static byte[] createKey(int keyIndex) {
    return ("k".repeat(500) + keyIndex).getBytes(UTF_8);
  }
}

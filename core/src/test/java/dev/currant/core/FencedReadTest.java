package dev.currant.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.ReadResult;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.spi.Row;
import dev.currant.protocol.ErrorCode;
import dev.currant.protocol.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** At W = N a quorum read asks no peer. */
class FencedReadTest {
  private static final byte[] KEY = {1};

  private final MemoryShard shard = new MemoryShard(3, AckHold.ALWAYS, 20, new SplittableRandom(1));
  private final MemoryHost coordinator = shard.hosts.get(0);

  @Test
  void fencedReadReturnsAnOwnWriteThatIsVisibleAtAPeer() {
    shard.runUntilServing();
    coordinator.startWrite(KEY, KEY, _ -> {});
    shard.runSteps(30);
    coordinator.threadStalled = true;
    Row peerRow = new Row();
    shard.runUntil(
        () -> shard.hosts.get(1).readCachedRow(KEY, 0, 1, peerRow) && peerRow.version != 0);

    List<Long> plainVersions = startQuorumRead(/* awaitsOwnWrites= */ false);
    List<Long> fencedVersions = startQuorumRead(/* awaitsOwnWrites= */ true);
    shard.maxPacketsPerStep = 0;
    coordinator.threadStalled = false;
    shard.runSteps(5);
    assertThat(plainVersions).as("a plain quorum read needs no peer").containsExactly(0L);
    shard.maxPacketsPerStep = Integer.MAX_VALUE;
    shard.runUntil(() -> !fencedVersions.isEmpty());

    assertThat(fencedVersions).containsExactly(peerRow.version);
  }

  private List<Long> startQuorumRead(boolean awaitsOwnWrites) {
    RequestOptions options = new RequestOptions();
    options.quorum = true;
    options.awaitsOwnWrites = awaitsOwnWrites;
    List<Long> versions = new ArrayList<>();
    coordinator.reader.beginPipeline();
    coordinator.reader.readAsync(
        KEY,
        Slots.computeSlot(KEY),
        options,
        new RequestCallback<>() {
          @Override
          public void onSuccess(ReadResult result) {
            versions.add(result.row.version);
          }

          @Override
          public void onFailure(ErrorCode code, String message) {
            throw new AssertionError(code + " " + message);
          }
        });
    return versions;
  }
}

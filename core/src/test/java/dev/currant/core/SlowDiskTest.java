package dev.currant.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowDiskTest {
  @ParameterizedTest
  @CsvSource({"false, UNAVAILABLE", "true, DEADLINE"})
  void scanBehindAnUnflushedWriteIsRefusedIfThePeersHaveHealthyDisks(
      boolean stallsPeer, String expectedOutcome) {
    MemoryShard shard = new MemoryShard(2, AckHold.ALWAYS, 5, new SplittableRandom(1));
    shard.runUntilServing();
    MemoryHost host = shard.hosts.getFirst();
    host.diskStalled = true;
    shard.hosts.getLast().diskStalled = stallsPeer;
    host.startRequests(new byte[] {1}, new byte[] {2});
    shard.runSteps(100);
    RequestOptions options = new RequestOptions();
    options.sessionClock = shard.hosts.get(1).replica.getSessionClock();
    List<String> outcomes = new ArrayList<>();

    host.reader.beginPipeline();
    host.reader.awaitCurrentShard(
        options,
        new RequestCallback<>() {
          @Override
          public void onSuccess(Long sessionClock) {
            outcomes.add("OK");
          }

          @Override
          public void onFailure(ErrorCode code, String message) {
            outcomes.add(code.name());
          }
        });
    shard.runSteps(1500);

    assertThat(outcomes).containsExactly(expectedOutcome);
  }

  @Test
  void statusShowsAStalledDiskWithoutAnyWrite() {
    MemoryShard idleShard = new MemoryShard(2, AckHold.ALWAYS, 20, new SplittableRandom(1));
    idleShard.runUntilServing();

    idleShard.hosts.getLast().diskStalled = true;
    idleShard.runSteps(3000);

    assertThat(idleShard.hosts)
        .map(host -> host.replica.describeStatus().get("disk_stalled"))
        .containsExactly("0", "0", "1");
    idleShard.hosts.getLast().diskStalled = false;
    idleShard.runStep();
    assertThat(idleShard.hosts.getLast().replica.describeStatus())
        .as("just after the slow flush")
        .containsEntry("disk_stalled", "1");
  }

  @Test
  void diskIsSlowDuringALongFlushAndShortlyAfterIt() {
    MemoryShard shard = new MemoryShard(2, AckHold.ALWAYS, 5, new SplittableRandom(1));
    shard.runUntilServing();
    MemoryHost host = shard.hosts.getFirst();

    host.diskStalled = true;
    host.startRequests(new byte[] {1}, new byte[] {2});
    shard.runUntilPendingAt(0);
    shard.runSteps(40);
    assertThat(host.replica.isDiskSlow()).isFalse();
    shard.runSteps(20);
    assertThat(host.replica.isDiskSlow()).isTrue();

    host.diskStalled = false;
    shard.runSteps(490);
    assertThat(host.replica.isDiskSlow()).isTrue();
    shard.runSteps(20);
    assertThat(host.replica.isDiskSlow()).isFalse();
  }
}

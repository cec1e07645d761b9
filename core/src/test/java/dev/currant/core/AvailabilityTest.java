package dev.currant.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.RequestCallback;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.time.Times;
import dev.currant.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A replica that cannot meet a deadline must say so while another can still take the request. */
class AvailabilityTest {
  private final List<String> outcomes = new ArrayList<>();

  @Test
  void firstWriteSucceedsWithALongMaxHold() {
    MemoryShard shard =
        new MemoryShard(2, AckHold.ALWAYS, 5, 4 * Times.SECOND, new SplittableRandom(1));
    shard.runUntilServing();
    submitWrite(shard.hosts.getFirst(), 1);
    shard.runUntil(() -> !outcomes.isEmpty());
    assertThat(outcomes).containsExactly("OK");
  }

  @Test
  void writesBehindTheFirstSlowFlushAreRefusedInTimeAndNeverAppear() {
    MemoryShard shard = startShard();
    MemoryHost host = shard.hosts.getFirst();
    host.diskStalled = true;
    submitWrite(host, 1);
    shard.runSteps(20);
    submitWrite(host, 2);
    shard.runSteps(430);
    assertThat(outcomes).containsExactly("UNAVAILABLE");

    host.diskStalled = false;
    shard.runSteps(500);
    assertThat(outcomes).containsExactly("UNAVAILABLE", "OK");
    assertThat(shard.hosts)
        .allSatisfy(other -> assertThat(other.tryRead(new byte[] {2}).row.version).isZero());
  }

  @Test
  void writesWaitOutAStallOfEveryDisk() {
    MemoryShard shard = startShard();
    shard.hosts.forEach(host -> host.diskStalled = true);
    shard.hosts.forEach(host -> submitWrite(host, 1));
    shard.runSteps(20);
    submitWrite(shard.hosts.getFirst(), 2);
    shard.runSteps(700);
    shard.hosts.forEach(host -> host.diskStalled = false);
    shard.runSteps(300);
    assertThat(outcomes).containsExactly("OK", "OK", "OK", "OK");
  }

  /** Bug 1461. */
  @Test
  void queueAtARecoveringReplicaSlowsOnlyItsDonor() {
    MemoryShard shard = new MemoryShard(2, AckHold.ALWAYS, 5, new SplittableRandom(1));
    MemoryHost receiver = shard.hosts.getLast();
    receiver.fetchStalled = true;
    shard.runSteps(1_000);
    assertThat(shard.hosts).noneMatch(host -> host.replica.hasCongestedLink());

    receiver.replica.reportForwardingQueue(100 * Times.MILLISECOND);
    shard.runSteps(90);
    assertThat(shard.hosts).filteredOn(host -> host.replica.hasCongestedLink()).hasSize(1);

    shard.runSteps(200);
    assertThat(shard.hosts).noneMatch(host -> host.replica.hasCongestedLink());
  }

  @Test
  void replicaReportsItsBacklogAfterACut() {
    MemoryShard shard = startShard();
    MemoryHost healedHost = shard.hosts.getLast();
    shard.isLinkCut = (sender, receiver) -> sender == 2 || receiver == 2;
    for (int step = 0; step < 1_000; step++) {
      shard.hosts.getFirst().startWrite(new byte[] {1}, shard.createValue(2_000), _ -> {});
      shard.runStep();
    }
    shard.isLinkCut = (_, _) -> false;
    shard.runUntil(() -> !healedHost.replica.isIsolated());
    assertThat(healedHost.replica.isResuming()).isTrue();
    assertThat(shard.hosts.getFirst().replica.isResuming()).isFalse();

    shard.runUntil(() -> !healedHost.replica.isResuming());
    submitWrite(healedHost, 2);
    shard.runSteps(100);
    assertThat(outcomes).containsExactly("OK");
  }

  @Test
  void replicaThatNoPeerHearsIsNotReady() {
    MemoryShard shard = startShard();
    shard.isLinkCut = (sender, _) -> sender == 2;
    shard.runSteps(4_000);
    assertThat(shard.hosts)
        .map(host -> host.replica.isResuming())
        .containsExactly(false, false, true);
  }

  @Test
  void onlyTheVoterWithASlowDiskReportsSlowWritesUntilItRecovers() {
    MemoryShard shard = startShard();
    shard.hosts.getFirst().diskStalled = true;
    submitWrite(shard.hosts.getLast(), 1);
    shard.runSteps(200);
    assertThat(shard.hosts)
        .map(host -> host.replica.hasSlowWrites())
        .containsExactly(true, false, false);

    shard.hosts.getFirst().diskStalled = false;
    shard.runSteps(2_100);
    assertThat(shard.hosts).noneMatch(host -> host.replica.hasSlowWrites());
  }

  @Test
  void voterWhoseLargePacketsAreDroppedIsIsolated() {
    MemoryShard shard = startShard();
    shard.packetFilter = packet -> packet.length > 800 ? new byte[0] : packet;
    shard.hosts.getFirst().startWrite(new byte[] {1}, shard.createValue(900), _ -> {});
    shard.runSteps(800);
    assertThat(shard.hosts)
        .map(host -> host.replica.isIsolated())
        .containsExactly(true, false, false);

    shard.packetFilter = packet -> packet;
    shard.runUntil(() -> !shard.hosts.getFirst().replica.isIsolated());
  }

  private static MemoryShard startShard() {
    MemoryShard shard = new MemoryShard(2, AckHold.ALWAYS, 5, new SplittableRandom(1));
    shard.runUntilServing();
    shard.runSteps(1_000);
    return shard;
  }

  private void submitWrite(MemoryHost host, int keyIndex) {
    host.replica.submitWrite(
        new byte[] {(byte) keyIndex},
        new byte[1],
        new RequestOptions(),
        new RequestCallback<>() {
          @Override
          public void onSuccess(Long version) {
            outcomes.add("OK");
          }

          @Override
          public void onFailure(ErrorCode code, String message) {
            outcomes.add(code.name());
          }
        });
  }
}

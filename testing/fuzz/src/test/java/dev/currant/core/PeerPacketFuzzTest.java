package dev.currant.core;

import dev.currant.core.api.AckHold;
import dev.currant.fuzz.Fuzzer;
import java.nio.BufferUnderflowException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Three replicas exchange real packets, of which some are mutated. Peers are authenticated and
 * trusted, so a well-formed false packet may do harm; this checks that none hangs or crashes a
 * parser.
 */
final class PeerPacketFuzzTest {

  private static final int MUTATED_STEP_COUNT = 60;

  @Test
  void mutatedPacketIsDroppedOrAppliedAndOnlyACorruptStreamFailsTheReplica() {
    Fuzzer.runCases(
        1_500,
        random -> {
          AckHold ackHold = List.of(AckHold.values()).get(random.nextInt(AckHold.values().length));
          MemoryShard shard = new MemoryShard(2, ackHold, 1, random);
          shard.runUntil(
              () -> {
                startRequests(shard, random);
                return shard.hosts.stream().allMatch(host -> host.getSuccessCount() >= 4);
              });
          shard.packetFilter =
              packet -> random.nextDouble() < 0.03 ? Fuzzer.mutateBytes(random, packet) : packet;
          try {
            for (int step = 0; step < MUTATED_STEP_COUNT; step++) {
              startRequests(shard, random);
              shard.runStep();
            }
          } catch (IllegalStateException
              | IllegalArgumentException
              | BufferUnderflowException failure) {
            // A stream cannot skip a record, so the supervisor reopens the replica, which catches
            // up.
            if (Stream.of(failure.getStackTrace())
                .noneMatch(frame -> frame.getMethodName().equals("applySegments"))) {
              throw failure;
            }
          }
        });
  }

  private static void startRequests(MemoryShard shard, SplittableRandom random) {
    shard
        .hosts
        .get(random.nextInt(3))
        .startRequests(
            Fuzzer.createBytes(random, 1),
            Fuzzer.createBytes(random, random.nextInt(20) == 0 ? 3000 : 20));
  }
}

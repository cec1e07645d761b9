package dev.currant.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.currant.core.api.AckHold;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.wire.PacketHeader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PacketReceiverTest {
  private final MemoryShard shard = new MemoryShard(2, AckHold.ALWAYS, 1, new SplittableRandom(1));

  @Test
  void packetWithAMalformedLastSectionChangesNoState() {
    shard.runUntilServing();
    shard.packetFilter = packet -> Arrays.copyOf(packet, packet.length - 1);

    shard.runSteps(1_000);

    assertThat(shard.hosts).allMatch(host -> host.replica.isIsolated());
  }

  @Test
  void unknownOptionalSectionIsSkipped() {
    byte[] section = {100, 0, 2, -1, -1};
    shard.packetFilter =
        packet ->
            ByteBuffer.allocate(packet.length + section.length).put(packet).put(section).array();
    shard.runUntilServing();

    assertThat(shard.hosts).noneMatch(host -> host.replica.isIsolated());
  }

  @Test
  void packetOfALaterFeatureLevelIsDropped() {
    shard.runUntilServing();
    shard.packetFilter =
        packet -> {
          PacketHeader.writeFeatureLevel(packet, FeatureLevel.NEWEST + 1);
          return packet;
        };
    shard.runSteps(1_000);

    assertThat(shard.hosts).allMatch(host -> host.replica.isIsolated());
  }

  @Test
  void exceptionWhileAPacketIsAppliedReachesTheCaller() {
    shard.runUntilServing();
    shard.hosts.get(1).rowReadListener =
        () -> {
          throw new IllegalArgumentException("internal bug");
        };

    // A replica sends quorum requests only while its streams give no recent echo.
    shard.hosts.get(1).threadStalled = true;
    shard.hosts.get(2).threadStalled = true;
    shard.runSteps(100);
    shard.hosts.get(0).startRequests(new byte[] {1}, new byte[1]);
    shard.runSteps(10);
    shard.hosts.get(1).threadStalled = false;

    assertThatIllegalArgumentException()
        .isThrownBy(() -> shard.runSteps(100))
        .withMessage("internal bug");
  }
}

package dev.currant.simulation.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.simulation.runtime.RandomValues;
import dev.currant.simulation.scenario.Scenario;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every link silently drops IPv6 packets over 1,200 bytes. */
class SmallMtuTest {
  /** The MTU less the IPv6 header, the UDP header and the encryption overhead. */
  private static final int MAX_PACKET_BYTES = 1200 - 40 - 8 - 60;

  private static final int READ_REPLICA = 3;
  private static final int STREAM_BUFFER_BYTES = 64 << 10;

  private final ScriptedShard shard;

  SmallMtuTest() {
    Scenario scenario = new Scenario(1, 3, 2);
    scenario.setRoundTripsMillis(12, 70, 62);
    scenario.streamBufferBytes = STREAM_BUFFER_BYTES;
    scenario.addReadReplica(0);
    shard = new ScriptedShard(scenario);
    for (int nodeIndex = 0; nodeIndex <= READ_REPLICA; nodeIndex++) {
      shard.changeLinksTo(nodeIndex, link -> link.maxPacketBytes = MAX_PACKET_BYTES);
    }
    shard.runFor(2000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 1200, 10_000})
  void largeValueIsReplicated(int valueBytes) {
    long version = shard.writeKey(0, RandomValues.createValue(valueBytes, 1));

    assertThat(readVersion(2)).isEqualTo(version);
  }

  /** The read replica has lost its streams, so only a quorum reply can bring it the value. */
  @ParameterizedTest
  @ValueSource(ints = {1, 900, 970, 990, 1030})
  void quorumReplyArrives(int valueBytes) {
    shard.pauseCatchUp(READ_REPLICA, 10_000);
    shard.changeLinksTo(READ_REPLICA, link -> link.cutCount++);
    long version = shard.writeKey(0, RandomValues.createValue(valueBytes, 1));
    shard.writeKey(1, RandomValues.createValue(2 * STREAM_BUFFER_BYTES, 2));
    shard.runFor(200);
    shard.changeLinksTo(READ_REPLICA, link -> link.cutCount--);
    shard.runFor(200);

    assertThat(readVersion(READ_REPLICA)).isEqualTo(version);
  }

  private long readVersion(int nodeIndex) {
    return shard.awaitSuccess(shard.startRead(nodeIndex, 0, Runnable::run)).row.version;
  }
}

package dev.currant.core.hold;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.TestReplicas;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.spi.Entry;
import dev.currant.core.time.Times;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VoteHoldTest {
  @ParameterizedTest
  @ValueSource(longs = {100, 850, 3_600_000})
  void shardTimeReachesAVersionByItsVotesMaturity(long leadMillis) {
    LocalReplica local =
        new LocalReplica(
            TestReplicas.createConfig(),
            TestReplicas.createEnvironment(null),
            TestReplicas.EMPTY_STATE,
            TestReplicas.createMoves());
    long version = local.clock.advanceClock(0, 0) + leadMillis * Times.MILLISECOND + 1;
    Entry entry = new Entry(new byte[] {1}, null, version);

    long maturityNanos = new VoteHold(local, new PeerSet(local)).computeMaturityNanos(entry, 0);

    assertThat(maturityNanos + local.clock.getShardOffsetNanos()).isGreaterThanOrEqualTo(version);
    assertThat(maturityNanos).isLessThan(Times.SECOND);
  }
}

package dev.currant.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.peer.Peer;
import dev.currant.core.spi.CatchUpSource;
import dev.currant.core.time.WindowedMaximum;
import dev.currant.core.wire.HoldPromise;
import dev.currant.core.wire.PacketHeader;
import dev.currant.core.wire.StreamIdentity;
import dev.currant.core.wire.Watermark;
import dev.currant.protocol.Versions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatchUpBoundTest {
  private static final long PACKET_CLOCK = 2_000;

  /** A replaced node gets no more packets, and the tokens of its successor lie past the last. */
  @ParameterizedTest
  @CsvSource({"1500, 1500", "9000, 2000"})
  void fetchCoversNoSessionClockPastTheLastPacket(long donorVisibleThrough, long expectedClock) {
    assertThat(completeFetch(donorVisibleThrough, 0)).isEqualTo(expectedClock);
  }

  @Test
  void fetchCoversNoSessionThatSawAnUnknownPurgeBound() {
    assertThat(completeFetch(1500, Versions.computePurgeBound(1000))).isZero();
  }

  /** Returns the local {@code visibleThrough} afterwards. */
  private static long completeFetch(long donorVisibleThrough, long donorPurgeBound) {
    List<CatchUpSource.Listener> fetches = new ArrayList<>();
    ReplicaParts parts =
        createParts(
            (_, _, listener) -> {
              fetches.add(listener);
              return () -> {};
            });
    Peer donor = parts.peers.getPeer(1);
    PacketHeader header = new PacketHeader(3);
    header.clock = PACKET_CLOCK;
    header.clockReport = WindowedMaximum.EMPTY;
    donor.recordPacket(header, 0);
    StreamIdentity stream = new StreamIdentity(1, true, true, 1_000);
    donor
        .resolveIncoming(1)
        .receiver
        .receiveWatermark(
            new Watermark(stream, 0, 0, 0, 0, new HoldPromise(0, 0, 0), PACKET_CLOCK, 0));
    donor.adoptReachedWatermark(0);
    parts.catchUp.startFetchIfNeeded(0);

    fetches.getFirst().completeFetch(donorVisibleThrough, donorPurgeBound);
    return parts.local.getVisibleThrough();
  }

  private static ReplicaParts createParts(CatchUpSource source) {
    return new ReplicaParts(
        TestReplicas.createConfig(),
        TestReplicas.createEnvironment(source),
        TestReplicas.EMPTY_STATE,
        TestReplicas.createMoves());
  }
}

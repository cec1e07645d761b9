package dev.currant.core.gate;

import static dev.currant.core.time.Times.DISTANT_FUTURE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.TestReplicas;
import dev.currant.core.api.RequestOptions;
import dev.currant.core.estimator.Estimator;
import dev.currant.core.expiry.ExpiryPromiser;
import dev.currant.core.hold.HeldKeys;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.replication.EntryTable;
import org.junit.jupiter.api.Test;

class GateCheckTest {
  private static final long VISIBLE_THROUGH = 100;
  private static final long STREAM_CLOCK = 200;

  private final LocalReplica local =
      new LocalReplica(
          TestReplicas.createConfig(),
          TestReplicas.createEnvironment(null),
          TestReplicas.EMPTY_STATE,
          TestReplicas.createMoves());
  private final PeerSet peers = new PeerSet(local);
  private final EntryTable table = new EntryTable(3, 2);
  private final Gate gate =
      new Gate(
          local,
          peers,
          table,
          new Estimator(local.config, 0),
          new HeldKeys(local, peers),
          new ExpiryPromiser(local, peers));

  @Test
  void passesSessionUpToTheStreamClockInSlotWithoutPendingEntries() {
    assertThat(measureGap(STREAM_CLOCK)).isNegative();
    assertThat(measureGap(STREAM_CLOCK + 1)).isEqualTo(GateCheck.BLOCKED);
  }

  private long measureGap(long sessionClock) {
    GateSnapshot snapshot =
        new GateSnapshot(
            1,
            1,
            1,
            false,
            DISTANT_FUTURE,
            1,
            0,
            VISIBLE_THROUGH,
            STREAM_CLOCK,
            gate.getSnapshot().clock(),
            0,
            gate.getSnapshot().model(),
            gate.getSnapshot().lease());
    RequestOptions options = new RequestOptions();
    options.sessionClock = sessionClock;
    GateCheck check = new GateCheck(gate, table, local);
    check.measureGap(new byte[1], 0, 1, 0, options, 0, snapshot);
    return check.gapNanos;
  }
}

package dev.currant.core;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.IdlePolicy;
import dev.currant.core.api.ReadFanOut;
import dev.currant.core.api.ReplicaConfig;
import dev.currant.core.spi.CatchUpSource;
import dev.currant.core.spi.Clock;
import dev.currant.core.spi.RecoveredState;
import dev.currant.core.spi.ReplicaEnvironment;
import java.util.List;
import java.util.Random;

/** The arguments for replica 0 of 3, with stopped clocks and without a disk or network. */
public final class TestReplicas {
  public static final RecoveredState EMPTY_STATE = new RecoveredState(0, 0, true, List.of());

  private TestReplicas() {}

  public static ReplicaConfig createConfig() {
    return new ReplicaConfig(
        0,
        3,
        2,
        1,
        0,
        AckHold.ALWAYS,
        ReadFanOut.LAZY,
        ReplicaConfig.DEFAULT_CLOCK_ERROR_NANOS,
        ReplicaConfig.DEFAULT_HEARTBEAT_NANOS,
        IdlePolicy.DEFAULT,
        ReplicaConfig.DEFAULT_HOLD_MARGIN_NANOS,
        ReplicaConfig.DEFAULT_MAX_HOLD_NANOS,
        ReplicaConfig.DEFAULT_MAX_ESTIMATE_GAP_NANOS,
        ReplicaConfig.DEFAULT_STREAM_BUFFER_BYTES);
  }

  public static ReplicaEnvironment createEnvironment(CatchUpSource source) {
    Clock clock =
        new Clock() {
          @Override
          public long getMonotonicNanos() {
            return 0;
          }

          @Override
          public long getWallNanos() {
            return 0;
          }
        };
    return new ReplicaEnvironment(
        clock, new Random(1), Runnable::run, null, null, null, null, source);
  }
}

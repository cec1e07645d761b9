package dev.currant.core;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.ReplicaConfig;
import dev.currant.core.move.MoveEnvironment;
import dev.currant.core.move.SlotCopies;
import dev.currant.core.move.SlotManifest;
import dev.currant.core.spi.CalibrationStore;
import dev.currant.core.spi.CatchUpSource;
import dev.currant.core.spi.Clock;
import dev.currant.core.spi.FeatureLevel;
import dev.currant.core.spi.RecoveredState;
import dev.currant.core.spi.ReplicaEnvironment;
import dev.currant.protocol.Slots;
import java.util.BitSet;
import java.util.List;
import java.util.Random;

/** The arguments for replica 0 of 3, with stopped clocks and without a disk or network. */
public final class TestReplicas {
  public static final RecoveredState EMPTY_STATE = new RecoveredState(0, 0, true, List.of());

  private TestReplicas() {}

  public static ReplicaConfig createConfig() {
    return ReplicaConfig.createDefault(0, AckHold.ALWAYS);
  }

  /** Describes a shard that owns every slot. */
  public static MoveEnvironment createMoves() {
    BitSet slots = new BitSet();
    slots.set(0, Slots.SLOT_COUNT);
    return new MoveEnvironment(0, slots, new SlotCopies(SlotManifest.EMPTY, null, null), null);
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
        clock,
        new Random(1),
        Runnable::run,
        null,
        null,
        null,
        null,
        source,
        FeatureLevel.createFixed(FeatureLevel.NEWEST),
        CalibrationStore.NONE);
  }
}

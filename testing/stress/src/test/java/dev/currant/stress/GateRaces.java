package dev.currant.stress;

import dev.currant.core.SharedShard;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.L_Result;

/** A reader races with the replica thread, which installs rows and publishes gate snapshots. */
public final class GateRaces {
  private GateRaces() {}

  /** At W = 2 a write can be acknowledged before it arrives, so the snapshot's horizon decides. */
  @JCStressTest
  @State
  public static class Horizon extends ReadRace {
    private static final SharedShard SHARD = new SharedShard(2);

    @Actor
    public void runWriter() {
      SHARD.advanceOneStep();
    }

    @Actor
    public void runReader(L_Result result) {
      result.r1 = SHARD.readAcknowledgedKey();
    }
  }

  /** At W = N a write can be acknowledged while it is pending, so its slot's count decides. */
  @JCStressTest
  @State
  public static class PendingEntry extends ReadRace {
    private static final SharedShard SHARD = new SharedShard(3);

    @Actor
    public void runWriter() {
      SHARD.advanceOneStep();
    }

    @Actor
    public void runReader(L_Result result) {
      result.r1 = SHARD.readAcknowledgedKey();
    }
  }

  /** At p = 0 only the session's clock and the snapshot's hybrid clocks decide. */
  @JCStressTest
  @State
  public static class Session extends ReadRace {
    private static final SharedShard SHARD = new SharedShard(2);

    @Actor
    public void runWriter() {
      SHARD.advanceOneStep();
    }

    @Actor
    public void runReader(L_Result result) {
      result.r1 = SHARD.readAcknowledgedKeyInSession();
    }
  }
}

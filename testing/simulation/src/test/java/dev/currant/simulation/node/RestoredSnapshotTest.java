package dev.currant.simulation.node;

import static dev.currant.simulation.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.api.ReplicaState;
import dev.currant.simulation.scenario.Scenario;
import dev.currant.simulation.storage.Disk;
import org.junit.jupiter.api.Test;

/** Voter 0 is restored from a memory snapshot, which contains the proof of its old disk. */
class RestoredSnapshotTest {
  private static final int KEY = 0;
  private static final long SNAPSHOT_AGE_NANOS = 60 * SECOND;

  private final ScriptedShard shard = new ScriptedShard(new Scenario(1, 3, 2));

  @Test
  void restoredVoterWithALaggingWallClockLosesNoWrite() {
    restoreVoterAfterWrite();
    shard.getNode(0).getClock().stepWallClock(-SNAPSHOT_AGE_NANOS);

    shard.runFor(4000);

    assertThat(shard.getReplica(0).getState()).isEqualTo(ReplicaState.RECOVERING);
    assertRestartedVoterWaits();
    assertThat(shard.listHoldersAfterRecovery(KEY)).containsExactly(0, 1, 2);
  }

  @Test
  void runningVoterWhoseWallClockJumpedIsNotTheOnlyDonor() {
    shard.killNode(1, 6000);
    shard.getNode(0).getClock().stepWallClock(SNAPSHOT_AGE_NANOS);
    shard.killNode(2, 100);
    shard.getNode(2).getClock().stepWallClock(SNAPSHOT_AGE_NANOS);

    shard.runFor(4000);

    assertRestartedVoterWaits();
    shard.runUntilServing();
  }

  @Test
  void jumpIsForgottenOnceEveryVoterHasAnswered() {
    for (int index = 0; index < 3; index++) {
      shard.getNode(index).getClock().stepWallClock(SNAPSHOT_AGE_NANOS);
    }
    shard.runFor(1000);
    shard.killNode(1, 6000);
    shard.killNode(2, 100);

    shard.runFor(4000);

    assertThat(shard.getNode(2).isServing()).isTrue();
  }

  /** Voter 0 has the input of a machine whose clocks were all advanced at its restore. */
  @Test
  void voterThatPausedWithoutAWriteQuorumIsNotTheOnlyDonor() {
    shard.killNode(2, 7000);
    shard.pauseReplicaThread(0, 6000);
    shard.runFor(3000);
    shard.killNode(1, 10_000);

    shard.runFor(8000);

    assertRestartedVoterWaits();
    shard.runUntilServing();
  }

  /**
   * An expected failure: see journal/narrowed-promises.md. No disk is old, so voter 2 could serve.
   */
  @Test
  void knownIssueRestartAfterACrashWaitsBesideAPeerThatPausedAlone() {
    shard.killNode(1, 60_000);
    shard.pauseReplicaThread(0, 6000);
    shard.runFor(5000);
    shard.killNode(2, 2000);

    shard.runFor(15_000);

    assertRestartedVoterWaits();
  }

  /** An expected failure of bug 1747. No disk is old, so voter 2 could serve. */
  @Test
  void knownIssueRestartWaitsAfterAStepOfTheWallClocksDuringAnOutage() {
    shard.killNode(1, 60_000);
    shard.getNode(0).getClock().stepWallClock(6 * SECOND);
    shard.getNode(2).getClock().stepWallClock(6 * SECOND);
    shard.runFor(5000);
    shard.killNode(2, 100);

    shard.runFor(15_000);

    assertRestartedVoterWaits();
  }

  @Test
  void pauseIsForgottenOnceAWriteQuorumHasAnswered() {
    shard.killNode(1, 20_000);
    shard.pauseReplicaThread(0, 6000);
    shard.runFor(8000);
    shard.killNode(2, 100);

    shard.runFor(4000);

    assertThat(shard.getNode(2).isServing()).isTrue();
  }

  /** Voter 1 has the only remaining copy of the write, and stays down for 6 s. */
  private void restoreVoterAfterWrite() {
    shard.killNode(0, 0);
    Disk provenDisk = shard.getNode(0).getDisk();
    shard.getNode(0).replaceDisk(new Disk(provenDisk));
    shard.runUntilServing();
    shard.killNode(2, 1000);
    shard.writeKey(KEY, new byte[] {1});
    shard.killNode(1, 6000);
    shard.killNode(0, 0);
    shard.getNode(0).replaceDisk(provenDisk);
  }

  private void assertRestartedVoterWaits() {
    assertThat(shard.getReplica(2).getState()).isEqualTo(ReplicaState.RECOVERING);
    assertThat(shard.getReplica(2).describeStatus().get("waiting_for")).contains("memory snapshot");
  }
}

package dev.currant.core.replication;

import dev.currant.core.api.ShardCreation;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.spi.Generation;
import dev.currant.core.spi.LossProposal;
import dev.currant.core.spi.PurgeState;
import dev.currant.core.time.Times;
import dev.currant.core.wire.PacketHeader;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drops the packets of members with another {@link Generation}, and decides when this member
 * changes its own. Voters compare only identities here: they agree on loss records in {@link
 * PurgeGossip}, since an excluded voter may hold the last copy. Owned by the replica thread.
 *
 * <ul>
 *   <li>A disk without an identity adopts that of a voter with the shard's data.
 *   <li>A voter without the shard's data is rebuilt from a voter with data of a higher identity.
 *   <li>Any other disk is rebuilt once W voters report one other generation, since at most W-1
 *       disks are old. If that generation seems earlier, they must also be serving.
 * </ul>
 */
public final class GenerationFilter {
  /** What to do with a packet. */
  public enum Verdict {
    ACCEPT,
    DROP,
    /** The disk is marked for discard. */
    STOP_REPLICA
  }

  private record Report(
      Generation generation, boolean hasShardData, boolean serving, long arrivalNanos) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(GenerationFilter.class);
  private static final long MAX_REPORT_AGE_NANOS = 500 * Times.MILLISECOND;
  private static final long UNKNOWN_OFFSET = Long.MIN_VALUE;

  private final LocalReplica local;
  private final GroupCommit commit;

  /** By voter index: from that voter's last packet. */
  private final @Nullable Report[] reports;

  /** By voter index: at most that voter's wall time minus the local monotonic time. */
  private final long[] wallOffsetsNanos;

  public GenerationFilter(LocalReplica local, GroupCommit commit) {
    this.local = local;
    this.commit = commit;
    this.reports = new Report[local.config.replicaCount()];
    this.wallOffsetsNanos = new long[local.config.replicaCount()];
    Arrays.fill(wallOffsetsNanos, UNKNOWN_OFFSET);
  }

  /** Call this for a packet between current incarnations, before anything in it counts. */
  public Verdict checkPacket(Peer sender, PacketHeader header) {
    // The caller accepts such a packet only soon after an accepted one of the same incarnation.
    if (header.omitsPurgeState) {
      return Verdict.ACCEPT;
    }
    Generation reported = header.purgeState.generation();
    boolean comparesLoss = sender.isReadReplica() || local.config.isReadReplica();
    if (!sender.isReadReplica()) {
      reports[sender.index] =
          new Report(reported, header.hasShardData, header.serving, local.getNowNanos());
      if (!getGeneration().hasIdentity()) {
        if (header.hasShardData) {
          PurgeState state = local.purgeBound.getState();
          adoptState(
              comparesLoss
                  ? state.replaceGeneration(reported)
                  : state.replaceIdentity(reported.identity()));
        }
      } else if (!matchGenerations(reported, getGeneration(), comparesLoss)
          && isSupersededBy(reported, header.hasShardData)) {
        discardDisk(header.purgeState);
        return Verdict.STOP_REPLICA;
      }
    }
    // Rows can bypass the log, so none may arrive before the disk has stored their identity.
    return matchGenerations(reported, getGeneration(), comparesLoss)
            && local.purgeBound.getDurableState().generation().hasIdentity()
        ? Verdict.ACCEPT
        : Verdict.DROP;
  }

  /** Call this for a dropped packet, since the {@code WallClockQuorum} learns nothing from it. */
  public void recordWallClock(Peer sender, long sendWallNanos, long arrivalNanos) {
    if (!sender.isReadReplica()) {
      wallOffsetsNanos[sender.index] = sendWallNanos - arrivalNanos;
    }
  }

  /** See {@code Replica.createShard}. */
  public ShardCreation createShard(boolean wasErased) {
    if (isShardDataReachable()) {
      return ShardCreation.HAS_DATA;
    }
    if (!hearsAllVoters()) {
      return ShardCreation.VOTER_MISSING;
    }
    if (!local.purgeBound.getState().equals(PurgeState.NONE)) {
      local.environment.rowStore().discardDisk(PurgeState.NONE);
      return ShardCreation.RESTARTING;
    }
    if (wasErased && !tryStepToWallClocks()) {
      return ShardCreation.VOTER_MISSING;
    }
    long highestIdentity = Generation.NO_IDENTITY;
    for (Report report : reports) {
      highestIdentity =
          Math.max(highestIdentity, report == null ? 0 : report.generation.identity());
    }
    long identity =
        Generation.drawIdentity(
            highestIdentity, local.environment.clock().getWallNanos(), local.environment.random());
    PurgeState state = PurgeState.NONE.replaceIdentity(identity);
    adoptState(wasErased ? state.addTotalLoss(local.clock.readClock()) : state);
    local.markShardCreated();
    return ShardCreation.CREATED;
  }

  /**
   * The clock of an empty disk starts in 2020, but an erasure must follow the erased shard's
   * clocks. So it steps to the latest time that a majority of the wall clocks have reached.
   *
   * @return false if a voter has not reported its wall clock yet
   */
  private boolean tryStepToWallClocks() {
    long[] offsetsNanos = wallOffsetsNanos.clone();
    offsetsNanos[local.config.replicaIndex()] = local.clock.getWallOffsetNanos();
    Arrays.sort(offsetsNanos);
    local.clock.raiseShardOffset(offsetsNanos[(offsetsNanos.length - 1) / 2]);
    return offsetsNanos[0] != UNKNOWN_OFFSET;
  }

  /** Returns whether this member, or a voter that it has just heard, has the shard's data. */
  boolean isShardDataReachable() {
    return local.hasShardData() || countReports(Report::hasShardData) > 0;
  }

  /** Returns whether this voter and all others lack the shard's data. */
  public boolean isShardEmpty() {
    return hearsAllVoters() && !isShardDataReachable();
  }

  /** Returns how many voters have just reported data of another identity. */
  int countForeignVoters() {
    return countReports(
        report ->
            report.hasShardData && report.generation.identity() != getGeneration().identity());
  }

  private boolean hearsAllVoters() {
    return countReports(_ -> true)
        == local.config.replicaCount() - (local.config.isReadReplica() ? 0 : 1);
  }

  private boolean isSupersededBy(Generation reported, boolean senderHasShardData) {
    boolean isLater = reported.isAfter(getGeneration());
    boolean isReadReplica = local.config.isReadReplica();
    if (!isReadReplica && !local.hasShardData() && senderHasShardData && isLater) {
      return true;
    }
    return countReports(
            report ->
                report.hasShardData
                    && matchGenerations(report.generation, reported, isReadReplica)
                    && (isLater || report.serving))
        >= local.config.writeQuorum();
  }

  private void discardDisk(PurgeState voterState) {
    LOGGER.warn(
        "The disk has generation {} and the shard has {}; this node is rebuilt from its peers",
        getGeneration().formatText(),
        voterState.generation().formatText());
    local.environment.rowStore().discardDisk(voterState.replaceProposal(LossProposal.NONE));
  }

  private void adoptState(PurgeState state) {
    local.purgeBound.setState(state);
    commit.requestBatch();
  }

  private int countReports(Predicate<Report> condition) {
    long oldestNanos =
        local.getNowNanos()
            - MAX_REPORT_AGE_NANOS
            - 2 * (local.config.heartbeatNanos() + local.config.getIdleExtensionNanos());
    int count = 0;
    for (Report report : reports) {
      count +=
          report != null && report.arrivalNanos >= oldestNanos && condition.test(report) ? 1 : 0;
    }
    return count;
  }

  private Generation getGeneration() {
    return local.purgeBound.getState().generation();
  }

  private static boolean matchGenerations(
      Generation first, Generation second, boolean comparesLoss) {
    return comparesLoss ? first.equals(second) : first.identity() == second.identity();
  }
}

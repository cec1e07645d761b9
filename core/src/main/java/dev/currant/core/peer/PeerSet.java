package dev.currant.core.peer;

import dev.currant.core.time.Times;
import dev.currant.core.wire.PeerStatus;
import dev.currant.core.wire.StreamIdentity;
import dev.currant.core.wire.Watermark;
import dev.currant.protocol.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The peers of a replica. Iteration and every quorum cover only the voters among them. Owned by the
 * replica thread.
 */
public final class PeerSet implements Iterable<Peer> {
  private final LocalReplica local;
  private final List<Peer> peers = new ArrayList<>();
  private final List<Peer> readReplicas = new ArrayList<>();
  private final List<Peer> allPeers = new ArrayList<>();

  /** A removed read replica keeps its element, so that it never sees one stream id twice. */
  private final @Nullable Peer[] readReplicasById = new Peer[Limits.MAX_MEMBER_COUNT];

  private int readReplicaMask;
  private final long[] sortedValues;
  private long incarnationChangeNanos = Times.DISTANT_PAST;

  public PeerSet(LocalReplica local) {
    this.local = local;
    for (int index = 0; index < local.config.replicaCount(); index++) {
      if (index != local.config.replicaIndex()) {
        peers.add(new Peer(index, 0, local));
      }
    }
    this.sortedValues = new long[peers.size()];
    rebuildLists();
  }

  @Override
  public Iterator<Peer> iterator() {
    return peers.iterator();
  }

  /** Returns the read replicas that follow this voter. The caller must not modify the list. */
  public List<Peer> getReadReplicas() {
    return readReplicas;
  }

  /** Returns the voters and then the read replicas. The caller must not modify the list. */
  public List<Peer> getAllPeers() {
    return allPeers;
  }

  /** Returns one bit per member id in {@link #getReadReplicas}. */
  public int getReadReplicaMask() {
    return readReplicaMask;
  }

  public boolean containsPeer(int memberId) {
    return memberId < local.config.replicaCount()
        ? memberId >= 0 && memberId != local.config.replicaIndex()
        : memberId < Limits.MAX_MEMBER_COUNT && (readReplicaMask & (1 << memberId)) != 0;
  }

  public Peer getPeer(int memberId) {
    return memberId < local.config.replicaCount()
        ? peers.get(getListIndex(memberId))
        : Objects.requireNonNull(readReplicasById[memberId]);
  }

  /** See {@code Replica.setReadReplicaIds}. */
  public void setReadReplicaIds(Set<Integer> memberIds) {
    int mask = 0;
    for (int memberId : memberIds) {
      if (memberId < local.config.replicaCount() || memberId >= Limits.MAX_MEMBER_COUNT) {
        throw new IllegalArgumentException(
            "read replica id is %d; it must be from %d to %d"
                .formatted(memberId, local.config.replicaCount(), Limits.MAX_MEMBER_COUNT - 1));
      }
      mask |= 1 << memberId;
      if (readReplicasById[memberId] == null) {
        readReplicasById[memberId] = new Peer(memberId, 0, local);
      }
    }
    for (Peer peer : readReplicas) {
      if (!memberIds.contains(peer.index)) {
        peer.outgoing.closeStream();
      }
    }
    readReplicaMask = local.config.isReadReplica() ? 0 : mask;
    rebuildLists();
  }

  /** Forgets everything about a read replica's previous incarnation. */
  public void resetReadReplica(int memberId, long incarnation) {
    readReplicasById[memberId] = new Peer(memberId, incarnation, local);
    rebuildLists();
  }

  private void rebuildLists() {
    readReplicas.clear();
    for (Peer peer : readReplicasById) {
      if (peer != null && containsPeer(peer.index)) {
        readReplicas.add(peer);
      }
    }
    allPeers.clear();
    allPeers.addAll(peers);
    allPeers.addAll(readReplicas);
  }

  /** Forgets everything about a voter's previous incarnation. */
  public void resetPeer(int replicaIndex) {
    peers.set(getListIndex(replicaIndex), new Peer(replicaIndex, 0, local));
    rebuildLists();
  }

  public void resetAllPeers() {
    peers.replaceAll(peer -> new Peer(peer.index, 0, local));
    for (Peer peer : readReplicasById) {
      if (peer != null) {
        readReplicasById[peer.index] = new Peer(peer.index, 0, local);
      }
    }
    rebuildLists();
  }

  /** Records the incarnations that a packet from {@code sender} lists. */
  public void recordIncarnations(Peer sender, long[] incarnations) {
    if (sender.recordIncarnations(incarnations)) {
      incarnationChangeNanos = local.getNowNanos();
    }
  }

  /** Returns the last time at which a peer listed an incarnation that it had not listed before. */
  public long getIncarnationChangeNanos() {
    return incarnationChangeNanos;
  }

  /**
   * Returns one bit per replica whose votes may be counted now.
   *
   * <p>A voter that lost its disk tells its donors, and their packets void its old votes. That
   * fails if a donor restarts and forgets the successor, or if it learns of the old incarnation
   * only afterwards and that one is the higher. Either way the donor's list of incarnations changes
   * after the old voter has ended. So a peer's votes count only once it has shown that it outlived
   * the last such change. At W = 2 a voter is always a donor itself, but a read replica never is.
   */
  public int getCountableVoterMask() {
    int mask = (1 << local.config.replicaCount()) - 1;
    if (local.config.getWriteQuorumPeerCount() > 1) {
      for (Peer peer : peers) {
        PeerStatus status = peer.getStatus();
        if (status == null || status.echoNanos() <= incarnationChangeNanos) {
          mask &= ~(1 << peer.index);
        }
      }
    }
    return mask;
  }

  /** Returns whether the replicas in {@code voterMask} make an entry committed. */
  public boolean isWriteQuorum(int voterMask) {
    return Integer.bitCount(voterMask & getCountableVoterMask()) >= local.config.writeQuorum();
  }

  /** Returns the round trip to the farthest reachable voter, or 0. */
  public long getLongestRoundTripNanos(long nowNanos) {
    long roundTripNanos = 0;
    for (Peer peer : this) {
      if (peer.isReachable(nowNanos)) {
        roundTripNanos = Math.max(roundTripNanos, peer.getRoundTripNanos());
      }
    }
    return roundTripNanos;
  }

  public int countReachableVoters(long nowNanos) {
    return countPeers(peer -> peer.isReachableVoter(nowNanos));
  }

  /** Returns whether fewer voters are reachable than a read needs. */
  public boolean isIsolated(long nowNanos) {
    return countReachableVoters(nowNanos) < local.config.getRequiredPeerCount();
  }

  public int countPeers(Predicate<Peer> predicate) {
    int count = 0;
    for (Peer peer : peers) {
      count += predicate.test(peer) ? 1 : 0;
    }
    return count;
  }

  /**
   * Returns the highest value that N-W peers reach, or N-W+1 on a read replica. Any W voters
   * include this replica or one of those peers.
   *
   * @param valueWithoutPeers the result at W = N, where every write has this replica's vote
   */
  public long getQuorumValue(ToLongFunction<Peer> valueFunction, long valueWithoutPeers) {
    int requiredCount = local.config.getRequiredPeerCount();
    return requiredCount == 0 ? valueWithoutPeers : getRankedValue(valueFunction, requiredCount);
  }

  /**
   * Returns a hybrid clock above which N-W peers will cast every vote that is not yet applied here,
   * even after they lose their disks.
   *
   * <p>A wiped peer takes its clock from its donors, and may skip W-2 replicas. So W-1 peers must
   * have reached the clock, which is more than N-W at 3 of 4 and at 4 of 5. As with votes, a peer
   * that may have been superseded does not count.
   */
  public long getStreamClock() {
    if (local.config.getRequiredPeerCount() == 0) {
      return local.clock.getLastClock();
    }
    int countableMask = getCountableVoterMask();
    return Math.min(
        getRankedValue(
            peer -> getClock(peer, peer.getTrustedWatermark(), countableMask),
            local.config.getRequiredPeerCount()),
        getReachedClock());
  }

  /** Returns a clock that W-1 peers have reached, so that a wiped voter resumes above it. */
  public long getReachedClock() {
    int peerCount = local.config.getWriteQuorumPeerCount();
    int countableMask = getCountableVoterMask();
    return peerCount == 0
        ? Long.MAX_VALUE
        : getRankedValue(
            peer -> getClock(peer, peer.getIncoming().getWatermark(), countableMask), peerCount);
  }

  private static long getClock(Peer peer, @Nullable Watermark watermark, int countableMask) {
    return watermark == null || (countableMask & (1 << peer.index)) == 0 ? 0 : watermark.clock();
  }

  /** Returns the highest value that {@code requiredCount} peers reach. */
  public long getRankedValue(ToLongFunction<Peer> valueFunction, int requiredCount) {
    for (int index = 0; index < sortedValues.length; index++) {
      sortedValues[index] = valueFunction.applyAsLong(peers.get(index));
    }
    Arrays.sort(sortedValues);
    return sortedValues[sortedValues.length - requiredCount];
  }

  /**
   * Returns a local time such that N-W voting peers have since received a packet and answered it.
   * The hybrid clock is then above every version that was committed before that time.
   */
  public long getQuorumEchoNanos() {
    return getQuorumValue(
        peer -> {
          PeerStatus status = peer.getStatus();
          return status != null && status.voting() ? status.echoNanos() : Times.DISTANT_PAST;
        },
        Times.DISTANT_FUTURE);
  }

  /** Returns the round trip to the nearest N-W peers, reachable or not. */
  public long getQuorumRoundTripNanos() {
    return -getQuorumValue(peer -> -peer.getRoundTripNanos(), 0);
  }

  /** Returns the round trip to the nearest N-W live voters, or the distant future without them. */
  public long getLiveRoundTripNanos(long nowNanos) {
    return -getQuorumValue(
        peer -> peer.isReachableVoter(nowNanos) ? -peer.getRoundTripNanos() : -Times.DISTANT_FUTURE,
        0);
  }

  /** Returns whether the local disk and W-1 others are empty, as in a new shard. */
  public boolean isFirstBoot() {
    return local.isDiskEmpty()
        && countPeers(PeerSet::hasEmptyDisk) >= local.config.writeQuorum() - 1;
  }

  private static boolean hasEmptyDisk(Peer peer) {
    StreamIdentity identity = peer.getIncoming().getIdentity();
    return identity != null && identity.diskEmpty();
  }

  private int getListIndex(int replicaIndex) {
    return replicaIndex < local.config.replicaIndex() ? replicaIndex : replicaIndex - 1;
  }
}

package dev.currant.core.replication;

import dev.currant.core.hold.VoteHold;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.spi.Payload;
import dev.currant.core.time.Times;
import dev.currant.core.wire.PeerStatus;
import dev.currant.core.wire.Watermark;
import dev.currant.protocol.Limits;
import dev.currant.protocol.Versions;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Verifies, before its acknowledgement, a stamp that rests on the local clock, which may have stood
 * still. Each of N-W peers must show that it voted for no higher version of the key that was
 * acknowledged before the stamp: by its clock, or by its stream. It also suffices that no peer had
 * answered a write of a higher version. Unless N-W clocks exclude a long stop, and always at W = N,
 * every peer must give a proof, for its writes that got {@code UNKNOWN}. Owned by the replica
 * thread. See journal/bug-10-stopped-clock-without-clock-option.md.
 */
public final class StampVerifier {
  /** Keeps the scans of a long queue to a small share of the thread's time. */
  private static final long SCAN_INTERVAL_NANOS_PER_WRITE = 1_000;

  /** A stop of a peer's clock can hide as much lost time as lies between a stamp and its echo. */
  private static final long MAX_PROMPT_ECHO_NANOS = 30 * Times.MILLISECOND;

  /**
   * Echoes that allow a longer stop need a proof from every peer. With a lower value, ordinary
   * pauses and jitter would fail the writes beside a silent voter.
   */
  private static final long MAX_HIDDEN_STOP_NANOS = 50 * Times.MILLISECOND;

  /** A larger step of a shard offset is no slew, and may make up for a stop of that clock. */
  private static final long MAX_OFFSET_RISE_NANOS = 20 * Times.MILLISECOND;

  private static final class WatchedKey {
    final long keyHash;
    int stampCount;
    long highestReceivedVersion;

    WatchedKey(long keyHash) {
      this.keyHash = keyHash;
    }
  }

  /** The stamps to check at one peer's first echoes, since a later step or delay spoils a proof. */
  private static final class EchoQueue {
    final ArrayDeque<UnverifiedStamp> stamps = new ArrayDeque<>();
    long checkedEchoNanos = Times.DISTANT_PAST;
  }

  /** The stamp of one write. */
  final class UnverifiedStamp {
    private final WriteRequest request;
    private final long version;
    private final long stampNanos;
    private final long shardOffsetNanos = local.clock.getShardOffsetNanos();
    private final WatchedKey[] keys;

    /** One bit per peer whose clock or offset has proven the stamp. */
    private int provenPeerMask;

    /** One bit per peer whose clock excludes a stop of over {@link #MAX_HIDDEN_STOP_NANOS}. */
    private int boundedPeerMask;

    /** Null until the write is replicated. */
    @Nullable InFlightEntry inFlight;

    /** One bit per peer that had answered no higher version, by its status or its stamp limit. */
    private int orderedPeerMask;

    /** Whether a link has shown a stop of the local clock that may precede the stamp. */
    private boolean followsStop;

    private UnverifiedStamp(WriteRequest request, Payload payload, long stampNanos) {
      this.request = request;
      this.version = payload.getVersion();
      this.stampNanos = stampNanos;
      this.keys = new WatchedKey[payload.getEntryCount()];
      for (int index = 0; index < keys.length; index++) {
        keys[index] = keysByHash.computeIfAbsent(payload.hashEntryKey(index), WatchedKey::new);
        keys[index].stampCount++;
      }
    }

    /** Call it once the stamp is verified or its write has an outcome. */
    void releaseStamp() {
      request.unverifiedStamp = null;
      for (WatchedKey key : keys) {
        if (--key.stampCount == 0) {
          keysByHash.remove(key.keyHash);
        }
      }
    }

    private boolean hasHigherVersion() {
      for (WatchedKey key : keys) {
        if (key.highestReceivedVersion > version) {
          return true;
        }
      }
      return false;
    }
  }

  private final LocalReplica local;
  private final PeerSet peers;
  private final StampLimits stampLimits;
  private final Long2ObjectOpenHashMap<WatchedKey> keysByHash = new Long2ObjectOpenHashMap<>();

  /** By replica index. */
  private final List<EchoQueue> echoQueues;

  /** By member id: {@link #answeredStamp} at the arrival of its last packet. */
  private final long[] answeredStampsAtEcho = new long[Limits.MAX_MEMBER_COUNT];

  /** By member id: the last arrival of a packet after a gap, or while it was not voting. */
  private final long[] packetGapEndNanos = new long[Limits.MAX_MEMBER_COUNT];

  /** By member id: the last arrival of a packet whose send time is long after the previous one. */
  private final long[] sendGapEndNanos = new long[Limits.MAX_MEMBER_COUNT];

  /** See {@link PeerStatus#answeredStampAtEcho}. */
  private long answeredStamp;

  /** The stamps of the writes that lack nothing else. */
  private final ArrayDeque<UnverifiedStamp> waitingStamps = new ArrayDeque<>();

  private long clockProofRequiredUntilNanos = Times.DISTANT_PAST;
  private long nextScanNanos = Times.DISTANT_PAST;

  StampVerifier(LocalReplica local, PeerSet peers, StampLimits stampLimits) {
    this.local = local;
    this.peers = peers;
    this.stampLimits = stampLimits;
    this.echoQueues = Stream.generate(EchoQueue::new).limit(local.config.replicaCount()).toList();
  }

  void recordStamp(WriteRequest request, Payload row, long nowNanos) {
    UnverifiedStamp stamp = new UnverifiedStamp(request, row, nowNanos);
    request.unverifiedStamp = stamp;
    peers.forEach(peer -> echoQueues.get(peer.index).stamps.add(stamp));
  }

  /** Call it before the outcome of a write is reported, unless that needed every voter's vote. */
  void recordAnswer(long highestStamp) {
    answeredStamp = Math.max(answeredStamp, highestStamp);
  }

  /** Call it for every packet from a voter, before {@link Peer#recordPacket}. */
  public void recordPacket(Peer peer, long sendNanos, long nowNanos) {
    long extensionNanos = peer.isIdle() ? local.config.getIdleExtensionNanos() : 0;
    long maxGapNanos = MAX_PROMPT_ECHO_NANOS + local.config.heartbeatNanos() + extensionNanos;
    if (peer.isSuspectedVoter(nowNanos) || peer.getSilenceNanos(nowNanos) > maxGapNanos) {
      packetGapEndNanos[peer.index] = nowNanos;
    }
    if (sendNanos > peer.getNewestSendNanos() + maxGapNanos) {
      sendGapEndNanos[peer.index] = nowNanos;
    }
    answeredStampsAtEcho[peer.index] = local.isVoting() ? answeredStamp : Long.MAX_VALUE;
  }

  public long getAnsweredStampAtEcho(Peer peer) {
    return answeredStampsAtEcho[peer.index];
  }

  /** Call it for every payload that arrives from a peer. */
  void observePayload(Payload payload) {
    for (int index = 0; !keysByHash.isEmpty() && index < payload.getEntryCount(); index++) {
      WatchedKey key = keysByHash.get(payload.hashEntryKey(index));
      if (key != null) {
        key.highestReceivedVersion =
            Math.max(key.highestReceivedVersion, payload.getHighestVersion());
      }
    }
  }

  /** Call it when the clock has stopped, or rows have bypassed {@link #observePayload}. */
  public void requireClockProof() {
    clockProofRequiredUntilNanos = local.getNowNanos();
  }

  /** Reports the success of a write whose votes have matured, once its stamp is verified. */
  void acknowledgeWrite(WriteRequest request, long version, long nowNanos) {
    if (local.config.getRequiredPeerCount() > 0) {
      request.answerRecorder.run();
    }
    UnverifiedStamp stamp = request.unverifiedStamp;
    if (stamp == null || tryVerifyStamp(stamp, nowNanos)) {
      request.reportSuccess(version);
    } else {
      waitingStamps.add(stamp);
    }
  }

  void pollWrites(long nowNanos) {
    for (Peer peer : peers) {
      verifyRecentStamps(peer, nowNanos);
    }
    if (!waitingStamps.isEmpty() && nowNanos >= nextScanNanos) {
      waitingStamps.removeIf(stamp -> tryFinishWrite(stamp, nowNanos));
      nextScanNanos = nowNanos + SCAN_INTERVAL_NANOS_PER_WRITE * waitingStamps.size();
    }
  }

  void abandonWrites(String reason) {
    waitingStamps.forEach(stamp -> stamp.request.reportUnknown(reason));
    waitingStamps.clear();
  }

  /** Call it after each status: of those that queued up in a pause, only the first are prompt. */
  public void verifyRecentStamps(Peer peer, long nowNanos) {
    EchoQueue queue = echoQueues.get(peer.index);
    PeerStatus status = peer.getStatus();
    if (status != null && status.echoNanos() != queue.checkedEchoNanos) {
      queue.checkedEchoNanos = status.echoNanos();
      for (UnverifiedStamp stamp : queue.stamps) {
        if (stamp.stampNanos >= status.echoNanos()) {
          break;
        }
        if (stamp.request.unverifiedStamp != null
            && (stamp.provenPeerMask & (1 << peer.index)) == 0) {
          if (local.config.getRequiredPeerCount() == 0) {
            // Only the votes show that the peers' earlier writes have arrived, so the stamp stays.
            recordProofs(stamp, peer, nowNanos);
          } else if (tryVerifyStamp(stamp, nowNanos)) {
            stamp.releaseStamp();
          }
        }
      }
    }
    long oldestStampNanos =
        Math.max(
            queue.checkedEchoNanos - MAX_PROMPT_ECHO_NANOS,
            nowNanos - peer.getRoundTripNanos() - VoteHold.ORDER_HORIZON_NANOS);
    while (!queue.stamps.isEmpty()
        && (queue.stamps.element().request.unverifiedStamp == null
            || queue.stamps.element().stampNanos < oldestStampNanos)) {
      queue.stamps.remove();
    }
  }

  private boolean tryFinishWrite(UnverifiedStamp stamp, long nowNanos) {
    if (stamp.request.unverifiedStamp == null || tryVerifyStamp(stamp, nowNanos)) {
      stamp.request.reportSuccess(stamp.version);
    } else if (nowNanos >= stamp.request.deadlineNanos) {
      stamp.request.reportUnknown("the peers did not confirm the clock that stamped the write");
    } else {
      return false;
    }
    return true;
  }

  private boolean hasClockSteppedSince(UnverifiedStamp stamp) {
    return local.clock.getShardOffsetNanos() - stamp.shardOffsetNanos > MAX_OFFSET_RISE_NANOS;
  }

  private boolean tryVerifyStamp(UnverifiedStamp stamp, long nowNanos) {
    peers.forEach(peer -> recordProofs(stamp, peer, nowNanos));
    return local.config.getRequiredPeerCount() == 0
        ? isVerifiedAtFullQuorum(stamp)
        : isVerified(stamp);
  }

  private boolean isVerified(UnverifiedStamp stamp) {
    int requiredCount = local.config.getRequiredPeerCount();
    if (Integer.bitCount(stamp.provenPeerMask) >= requiredCount) {
      return true;
    }
    if (hasClockSteppedSince(stamp)) {
      return false;
    }
    // After a stop, another key may have a higher version.
    return includesAllPeers(stamp.orderedPeerMask)
        || (Integer.bitCount(stamp.provenPeerMask | findAppliedStreams(stamp)) >= requiredCount
            && coversUnknownWrites(stamp)
            && stamp.stampNanos > clockProofRequiredUntilNanos
            && !stamp.followsStop
            && !stamp.hasHigherVersion());
  }

  /**
   * A write that got UNKNOWN may be known only to its coordinator, and reaches that peer's stream
   * only after a flush. The peer's vote for this write follows that flush.
   */
  private boolean coversUnknownWrites(UnverifiedStamp stamp) {
    int voterMask = stamp.inFlight == null ? 0 : stamp.inFlight.voterMask;
    return Integer.bitCount(stamp.provenPeerMask | stamp.boundedPeerMask)
            >= local.config.getRequiredPeerCount()
        || includesAllPeers(
            stamp.provenPeerMask | stamp.orderedPeerMask | (findAppliedStreams(stamp) & voterMask));
  }

  /** Every acknowledged write had this replica's vote, but one that got UNKNOWN need not. */
  private boolean isVerifiedAtFullQuorum(UnverifiedStamp stamp) {
    int provenMask = stamp.provenPeerMask | stamp.orderedPeerMask;
    // A client can give up on a write during a stop, before its coordinator has answered it.
    boolean mayHaveStopped =
        hasClockSteppedSince(stamp)
            && peers.countPeers(peer -> peer.mayHaveLostTimeSince(stamp.stampNanos)) > 0;
    return (includesAllPeers(provenMask) && !mayHaveStopped)
        || (includesAllPeers(provenMask | findAppliedStreams(stamp)) && !stamp.hasHigherVersion());
  }

  private boolean includesAllPeers(int peerMask) {
    return Integer.bitCount(peerMask) == local.config.replicaCount() - 1;
  }

  private void recordProofs(UnverifiedStamp stamp, Peer peer, long nowNanos) {
    if (stampLimits.isLimitedBelow(peer, Versions.getStamp(stamp.version), stamp.stampNanos)) {
      stamp.orderedPeerMask |= 1 << peer.index;
    }
    PeerStatus status = peer.getStatus();
    if (status == null || status.echoNanos() <= stamp.stampNanos) {
      return;
    }
    stamp.followsStop |= peer.clock.showsLocalStop(stamp.stampNanos, status.echoSample());
    long maxStopNanos = computeMaxStopNanos(stamp, peer, status, nowNanos);
    // At W = N no stamp rests on a peer's shard time, and there may be no third voter.
    boolean proven =
        local.config.getRequiredPeerCount() == 0
            ? isPromptEcho(stamp, status) && isProvenByOffset(stamp, peer, status, nowNanos)
            : isUsableEcho(stamp, peer, status)
                && (maxStopNanos <= local.config.clockErrorNanos()
                    || isProvenByOffset(stamp, peer, status, nowNanos));
    // Lost packets can hide a stop of the local clock, until an equal one of the peer cancels it.
    if (proven && sendGapEndNanos[peer.index] < stamp.stampNanos) {
      stamp.provenPeerMask |= 1 << peer.index;
    }
    if (maxStopNanos <= MAX_HIDDEN_STOP_NANOS) {
      stamp.boundedPeerMask |= 1 << peer.index;
    }
    if (status.answeredStampAtEcho() < Versions.getStamp(stamp.version)) {
      stamp.orderedPeerMask |= 1 << peer.index;
    }
  }

  /** Returns one bit per peer whose stream is applied past the time of the stamp. */
  private int findAppliedStreams(UnverifiedStamp stamp) {
    int peerMask = 0;
    for (Peer peer : peers) {
      Watermark watermark = peer.getTrustedWatermark();
      PeerStatus status = peer.getStatus();
      if (watermark != null
          && status != null
          && Math.min(watermark.echoNanos(), status.echoNanos()) > stamp.stampNanos) {
        peerMask |= 1 << peer.index;
      }
    }
    return peerMask;
  }

  /**
   * The offset has not changed since the statuses on which the stamp rests. So any stop was the
   * peer's too, and it cast no vote meanwhile. Equal stops at different times step its shard
   * offset, if it hears a third voter.
   */
  private static boolean isProvenByOffset(
      UnverifiedStamp stamp, Peer peer, PeerStatus status, long nowNanos) {
    return status.lowestShardOffsetNanos() != PeerStatus.UNKNOWN_OFFSET
        && peer.getMeasuredAfterStepNanos() < stamp.stampNanos
        && peer.clock.hasOffset(nowNanos)
        && peer.clock.getConfirmedNanos() > stamp.stampNanos
        && peer.clock.getValidSincePeerNanos() - peer.clock.getLowestOffset(nowNanos)
            < stamp.stampNanos - VoteHold.ORDER_HORIZON_NANOS;
  }

  /**
   * A late echo measures a later offset than the stamp's. While no packet arrives, a slew, or a
   * stop or restart of the peer, can cancel a stop of the local clock undetected. With packets, a
   * slew can, since it looks like a change of the links' delays.
   */
  private boolean isUsableEcho(UnverifiedStamp stamp, Peer peer, PeerStatus status) {
    return isPromptEcho(stamp, status)
        || (!stamp.followsStop
            && packetGapEndNanos[peer.index] < stamp.stampNanos
            && computeMaxSlewNanos(stamp, status) <= MAX_HIDDEN_STOP_NANOS);
  }

  /** Returns how far both clocks can have slewed between a prompt echo and this one. */
  private static long computeMaxSlewNanos(UnverifiedStamp stamp, PeerStatus status) {
    long lateNanos = Math.max(0, status.echoNanos() - stamp.stampNanos - MAX_PROMPT_ECHO_NANOS);
    return 2 * Times.computeMaxSlew(lateNanos);
  }

  private static boolean isPromptEcho(UnverifiedStamp stamp, PeerStatus status) {
    return status.echoNanos() - stamp.stampNanos <= MAX_PROMPT_ECHO_NANOS;
  }

  /**
   * Returns how far the peer's shard time can have passed the stamp, by a later packet's arrival.
   */
  private static long computeMaxStopNanos(
      UnverifiedStamp stamp, Peer peer, PeerStatus status, long nowNanos) {
    if (!status.voting()) {
      return Long.MAX_VALUE;
    }
    // No vote has matured ahead of the lowest offset, and a step after the stamp does not move it.
    long shardOffsetNanos =
        status.lowestShardOffsetNanos() == PeerStatus.UNKNOWN_OFFSET || !isPromptEcho(stamp, status)
            ? status.shardOffsetNanos()
            : status.lowestShardOffsetNanos();
    long highestShardTime =
        stamp.stampNanos
            + peer.clock.getHighestOffsetAtEcho(status.echoSample(), nowNanos)
            + computeMaxSlewNanos(stamp, status)
            + shardOffsetNanos;
    return highestShardTime - Versions.getStamp(stamp.version);
  }
}

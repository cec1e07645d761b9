package dev.currant.core.replication;

import dev.currant.core.hold.VoteHold;
import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.spi.Payload;
import dev.currant.core.time.Times;
import dev.currant.core.wire.PeerStatus;
import dev.currant.core.wire.Watermark;
import dev.currant.protocol.Versions;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;

/**
 * Verifies, before its acknowledgement, a stamp that rests on the local clock, which may have stood
 * still. Each of N-W peers must show that it voted for no higher version of the key that was
 * acknowledged before the stamp: by its clock, or by its stream. Owned by the replica thread. See
 * journal/bug-10-stopped-clock-without-clock-option.md.
 */
public final class StampVerifier {
  /** Keeps the scans of a long queue to a small share of the thread's time. */
  private static final long SCAN_INTERVAL_NANOS_PER_WRITE = 1_000;

  /** For this long a stamp whose echoes prove nothing delays the check of later ones. */
  private static final long MAX_EARLY_CHECK_NANOS = 20 * Times.MILLISECOND;

  /** A stop of a peer's clock can hide as much lost time as lies between a stamp and its echo. */
  private static final long MAX_PROMPT_ECHO_NANOS = 30 * Times.MILLISECOND;

  /** A larger step of a shard offset is no slew, and may make up for a stop of that clock. */
  private static final long MAX_OFFSET_RISE_NANOS = 20 * Times.MILLISECOND;

  private static final class WatchedKey {
    int stampCount;
    long highestReceivedVersion;
  }

  /** The stamp of one write. */
  final class UnverifiedStamp {
    private final WriteRequest request;
    private final long version;
    private final long stampNanos;
    private final long shardOffsetNanos = local.clock.getShardOffsetNanos();
    private final long keyHash;
    private final WatchedKey key;

    private UnverifiedStamp(WriteRequest request, Payload row, long stampNanos) {
      this.request = request;
      this.version = row.getVersion();
      this.stampNanos = stampNanos;
      this.keyHash = row.hashEntryKey(0);
      this.key = keysByHash.computeIfAbsent(keyHash, _ -> new WatchedKey());
      key.stampCount++;
    }

    /** Call it once the stamp is verified or its write has an outcome. */
    void releaseStamp() {
      request.unverifiedStamp = null;
      if (--key.stampCount == 0) {
        keysByHash.remove(keyHash);
      }
    }
  }

  private final LocalReplica local;
  private final PeerSet peers;
  private final Long2ObjectOpenHashMap<WatchedKey> keysByHash = new Long2ObjectOpenHashMap<>();

  /** Checked at their first echoes, since a later slew or delay would spoil the proof. */
  private final ArrayDeque<UnverifiedStamp> recentStamps = new ArrayDeque<>();

  /** The stamps of the writes that lack nothing else. */
  private final ArrayDeque<UnverifiedStamp> waitingStamps = new ArrayDeque<>();

  private long clockProofRequiredUntilNanos = Times.DISTANT_PAST;
  private long nextScanNanos = Times.DISTANT_PAST;

  StampVerifier(LocalReplica local, PeerSet peers) {
    this.local = local;
    this.peers = peers;
  }

  void recordStamp(WriteRequest request, Payload row, long nowNanos) {
    UnverifiedStamp stamp = new UnverifiedStamp(request, row, nowNanos);
    request.unverifiedStamp = stamp;
    if (local.config.getRequiredPeerCount() > 0) {
      recentStamps.add(stamp);
    }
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
    UnverifiedStamp stamp = request.unverifiedStamp;
    if (stamp == null || isVerified(stamp, nowNanos)) {
      request.reportSuccess(version);
    } else {
      waitingStamps.add(stamp);
    }
  }

  void pollWrites(long nowNanos) {
    verifyRecentStamps(nowNanos);
    if (!waitingStamps.isEmpty() && nowNanos >= nextScanNanos) {
      waitingStamps.removeIf(stamp -> tryFinishWrite(stamp, nowNanos));
      nextScanNanos = nowNanos + SCAN_INTERVAL_NANOS_PER_WRITE * waitingStamps.size();
    }
  }

  void abandonWrites(String reason) {
    waitingStamps.forEach(stamp -> stamp.request.reportUnknown(reason));
    waitingStamps.clear();
  }

  private void verifyRecentStamps(long nowNanos) {
    while (!recentStamps.isEmpty()) {
      UnverifiedStamp stamp = recentStamps.element();
      if (stamp.request.unverifiedStamp != null) {
        if (isVerified(stamp, nowNanos)) {
          stamp.releaseStamp();
        } else if (stamp.stampNanos + MAX_EARLY_CHECK_NANOS > peers.getQuorumEchoNanos()) {
          return;
        }
      }
      recentStamps.remove();
    }
  }

  private boolean tryFinishWrite(UnverifiedStamp stamp, long nowNanos) {
    if (stamp.request.unverifiedStamp == null || isVerified(stamp, nowNanos)) {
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

  private boolean isVerified(UnverifiedStamp stamp, long nowNanos) {
    if (local.config.getRequiredPeerCount() == 0) {
      // Every acknowledged write had this replica's vote, but one that got UNKNOWN need not.
      return !hasClockSteppedSince(stamp)
          || peers.countPeers(peer -> peer.mayHaveLostTimeSince(stamp.stampNanos)) == 0
          || (stamp.request.getRowCount() == 1
              && stamp.key.highestReceivedVersion <= stamp.version);
    }
    return peers.countPeers(
            peer ->
                isProvenByStream(stamp, peer)
                    || isProvenByClock(stamp, peer, nowNanos)
                    || isProvenByOffset(stamp, peer, nowNanos))
        >= local.config.getRequiredPeerCount();
  }

  /** The stream is applied past the time of the stamp, and no higher version has arrived. */
  private boolean isProvenByStream(UnverifiedStamp stamp, Peer peer) {
    Watermark watermark = peer.getTrustedWatermark();
    return watermark != null
        && watermark.echoNanos() > stamp.stampNanos
        && stamp.stampNanos > clockProofRequiredUntilNanos
        && !hasClockSteppedSince(stamp)
        && stamp.key.highestReceivedVersion <= stamp.version;
  }

  /**
   * The offset has not changed since the statuses on which the stamp rests. So any stop was the
   * peer's too, and it cast no vote meanwhile.
   */
  private static boolean isProvenByOffset(UnverifiedStamp stamp, Peer peer, long nowNanos) {
    PeerStatus status = peer.getStatus();
    return status != null
        && status.lowestShardOffsetNanos() != PeerStatus.UNKNOWN_OFFSET
        && (isPromptEcho(stamp, status)
            || status.shardOffsetNanos() - status.lowestShardOffsetNanos() <= MAX_OFFSET_RISE_NANOS)
        && peer.clock.hasOffset(nowNanos)
        && peer.clock.getConfirmedNanos() > stamp.stampNanos
        && peer.clock.getValidSincePeerNanos() - peer.clock.getLowestOffset(nowNanos)
            < stamp.stampNanos - VoteHold.ORDER_HORIZON_NANOS;
  }

  private static boolean isPromptEcho(UnverifiedStamp stamp, PeerStatus status) {
    return status.echoNanos() - stamp.stampNanos <= MAX_PROMPT_ECHO_NANOS;
  }

  /** A later packet's arrival shows that the peer's shard time had not passed the stamp. */
  private boolean isProvenByClock(UnverifiedStamp stamp, Peer peer, long nowNanos) {
    PeerStatus status = peer.getStatus();
    if (status == null || !status.voting() || status.echoNanos() <= stamp.stampNanos) {
      return false;
    }
    // No vote has matured ahead of the lowest offset, and a step after the stamp does not move it.
    long shardOffsetNanos =
        status.lowestShardOffsetNanos() == PeerStatus.UNKNOWN_OFFSET || !isPromptEcho(stamp, status)
            ? status.shardOffsetNanos()
            : status.lowestShardOffsetNanos();
    long highestShardTime =
        stamp.stampNanos
            + peer.clock.getHighestOffsetAtEcho(status.echoSample(), nowNanos)
            + shardOffsetNanos;
    return highestShardTime - local.config.clockErrorNanos() <= Versions.getStamp(stamp.version);
  }
}

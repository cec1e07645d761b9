package dev.currant.server.security;

import static dev.currant.server.security.DatagramHeader.CHALLENGE;
import static dev.currant.server.security.DatagramHeader.DATA;
import static dev.currant.server.security.DatagramHeader.HEADER_BYTES;

import dev.currant.core.wire.ReplayWindow;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;

/**
 * Protects the datagrams between this replica and one peer. It uses no clock and no stored state.
 * Owned by the replica thread. See journal/peer-security.md.
 *
 * <p>Each direction has its own keys and sessions. The sender draws a random session id, which
 * makes the key unique. The receiver adopts a session only if it carries the receiver's random
 * challenge, and then draws another, so no session is adopted twice. It answers a datagram of any
 * other session with the challenge. The sender acts only on an answer that names its current
 * session: it starts a new one with that challenge.
 */
public final class SecureLink {
  public static final int OVERHEAD_BYTES = DatagramSession.OVERHEAD_BYTES;

  /** Receives the results of {@link #receiveDatagram}. Must not retain the arrays. */
  public interface Listener {
    void receivePacket(byte[] packet, int length);

    void sendDatagram(int peerIndex, byte[] datagram, int length);
  }

  /** What became of a datagram. */
  public enum Outcome {
    /** It delivered a packet or a challenge. */
    ACCEPTED,
    /** It is a duplicate, too old, or of a session that is not the current one. */
    STALE,
    /** It is altered, or was not made with this link's keys. */
    UNAUTHENTIC
  }

  private final int localIndex;
  private final int peerIndex;
  private final SecureRandom random = new SecureRandom();
  private final ClusterSecret outgoingSecret;
  private final ClusterSecret incomingSecret;
  private final DatagramHeader outgoingHeaders;
  private final DatagramHeader incomingHeaders;

  private DatagramSession outgoingSession;
  private long nextCounter;
  private boolean hasReceivedChallenge;

  private @Nullable DatagramSession incomingSession;
  private ReplayWindow window = new ReplayWindow();
  private long challenge = random.nextLong();

  public SecureLink(ClusterSecret secret, int shardIndex, int localIndex, int peerIndex) {
    this.localIndex = localIndex;
    this.peerIndex = peerIndex;
    outgoingSecret = deriveDirectionSecret(secret, shardIndex, localIndex, peerIndex);
    incomingSecret = deriveDirectionSecret(secret, shardIndex, peerIndex, localIndex);
    outgoingHeaders = new DatagramHeader(outgoingSecret);
    incomingHeaders = new DatagramHeader(incomingSecret);
    outgoingSession = createOutgoingSession(0);
  }

  /** Returns the replica index that a datagram claims to come from, or -1 if it is too short. */
  public static int getSenderIndex(byte[] datagram, int length) {
    return length < HEADER_BYTES ? -1 : datagram[DatagramHeader.SENDER_OFFSET];
  }

  /** Returns whether {@code datagram} claims to continue the session that was last adopted. */
  public boolean continuesSession(byte[] datagram, int length) {
    return length >= OVERHEAD_BYTES
        && datagram[DatagramHeader.TYPE_OFFSET] == DATA
        && incomingSession != null
        && incomingSession.containsDatagram(datagram);
  }

  /**
   * Returns whether the peer has shown that it has this link's keys, and will adopt its session.
   */
  boolean hasReceivedChallenge() {
    return hasReceivedChallenge;
  }

  /** Fills {@code datagram} and returns its length, {@code length + OVERHEAD_BYTES}. */
  public int sealPacket(byte[] packet, int length, byte[] datagram) {
    return outgoingSession.encryptPacket(nextCounter++, packet, length, datagram);
  }

  /**
   * Handles a datagram that claims to come from the peer.
   *
   * @param datagram may be overwritten
   * @param packetBuffer has room for {@code length - OVERHEAD_BYTES} bytes
   */
  public Outcome receiveDatagram(
      byte[] datagram, int length, byte[] packetBuffer, Listener listener) {
    byte type = datagram[DatagramHeader.TYPE_OFFSET];
    if (type == CHALLENGE && length == HEADER_BYTES) {
      return receiveChallenge(datagram);
    }
    if (type != DATA || length < OVERHEAD_BYTES) {
      return Outcome.UNAUTHENTIC;
    }
    DatagramSession session = incomingSession;
    boolean isCurrent = session != null && session.containsDatagram(datagram);
    if (session != null && isCurrent) {
      if (!window.isUnseen(DatagramSession.getCounter(datagram))) {
        return Outcome.STALE;
      }
    } else if (!incomingHeaders.isAuthentic(datagram)) {
      return Outcome.UNAUTHENTIC;
    } else if (DatagramHeader.getChallenge(datagram) != challenge) {
      outgoingHeaders.signHeader(datagram, CHALLENGE, localIndex, challenge);
      listener.sendDatagram(peerIndex, datagram, HEADER_BYTES);
      return Outcome.STALE;
    } else {
      session = new DatagramSession(incomingSecret, datagram);
    }
    int packetLength = session.decryptDatagram(datagram, length, packetBuffer);
    if (packetLength < 0) {
      return Outcome.UNAUTHENTIC;
    }
    if (!isCurrent) {
      incomingSession = session;
      window = new ReplayWindow();
      challenge = random.nextLong();
    }
    window.recordCounter(DatagramSession.getCounter(datagram));
    listener.receivePacket(packetBuffer, packetLength);
    return Outcome.ACCEPTED;
  }

  private Outcome receiveChallenge(byte[] datagram) {
    if (!incomingHeaders.isAuthentic(datagram)) {
      return Outcome.UNAUTHENTIC;
    }
    if (!DatagramHeader.hasSameSessionId(datagram, outgoingSession.header)) {
      return Outcome.STALE;
    }
    outgoingSession = createOutgoingSession(DatagramHeader.getChallenge(datagram));
    nextCounter = 0;
    hasReceivedChallenge = true;
    return Outcome.ACCEPTED;
  }

  private DatagramSession createOutgoingSession(long peerChallenge) {
    byte[] header = new byte[HEADER_BYTES];
    random.nextBytes(header);
    outgoingHeaders.signHeader(header, DATA, localIndex, peerChallenge);
    return new DatagramSession(outgoingSecret, header);
  }

  private static ClusterSecret deriveDirectionSecret(
      ClusterSecret secret, int shardIndex, int senderIndex, int receiverIndex) {
    return secret.deriveSecret(
        "datagrams shard " + shardIndex + " from " + senderIndex + " to " + receiverIndex);
  }
}

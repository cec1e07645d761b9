package dev.currant.server.security;

import java.util.List;
import java.util.function.Function;

/**
 * One {@link SecureLink} for each accepted cluster secret. A packet goes out on the first link, and
 * also on the next ones until a link has finished its handshake, so a change of the secret loses no
 * packet. Owned by the replica thread.
 */
public final class RotatingLink {
  private final Function<ClusterSecret, SecureLink> linkFactory;
  private final int peerIndex;
  private List<ClusterSecret> secrets = List.of();
  private SecureLink[] links = {};

  public RotatingLink(
      int peerIndex, Function<ClusterSecret, SecureLink> linkFactory, List<ClusterSecret> secrets) {
    this.peerIndex = peerIndex;
    this.linkFactory = linkFactory;
    updateSecrets(secrets);
  }

  /** Keeps the sessions of the secrets that remain. */
  public void updateSecrets(List<ClusterSecret> changedSecrets) {
    links =
        changedSecrets.stream()
            .map(
                secret ->
                    secrets.contains(secret)
                        ? links[secrets.indexOf(secret)]
                        : linkFactory.apply(secret))
            .toArray(SecureLink[]::new);
    secrets = changedSecrets;
  }

  /** {@code datagram} is a buffer with room for the sealed packet. */
  public void sendPacket(byte[] packet, int length, byte[] datagram, SecureLink.Listener listener) {
    for (SecureLink link : links) {
      boolean isEstablished = link.hasReceivedChallenge();
      listener.sendDatagram(peerIndex, datagram, link.sealPacket(packet, length, datagram));
      if (isEstablished) {
        return;
      }
    }
  }

  /** See {@link SecureLink#continuesSession}. */
  public boolean continuesSession(byte[] datagram, int length) {
    for (SecureLink link : links) {
      if (link.continuesSession(datagram, length)) {
        return true;
      }
    }
    return false;
  }

  /** See {@link SecureLink#receiveDatagram}, which leaves an unauthentic datagram unchanged. */
  public SecureLink.Outcome receiveDatagram(
      byte[] datagram, int length, byte[] packetBuffer, SecureLink.Listener listener) {
    for (SecureLink link : links) {
      SecureLink.Outcome outcome = link.receiveDatagram(datagram, length, packetBuffer, listener);
      if (outcome != SecureLink.Outcome.UNAUTHENTIC) {
        return outcome;
      }
    }
    return SecureLink.Outcome.UNAUTHENTIC;
  }
}

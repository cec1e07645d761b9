package dev.currant.core.peer;

import dev.currant.core.api.ReplicaState;
import dev.currant.core.spi.PeerTransport;
import dev.currant.core.time.PeerClock;
import dev.currant.core.wire.PacketFragments;
import dev.currant.core.wire.PacketHeader;
import dev.currant.core.wire.PacketWriter;
import java.nio.ByteBuffer;

/**
 * Writes the header of each packet to one peer, and sends the packet. Owned by the replica thread.
 */
final class PacketFramer {
  private final LocalReplica local;
  private final PeerTransport transport;
  private final PeerClock clock;
  private final long peerIncarnation;
  private final PacketHeader header;

  /** {@code peerIncarnation} is {@link Peer#readReplicaIncarnation}. */
  PacketFramer(LocalReplica local, PeerClock clock, long peerIncarnation) {
    this.local = local;
    this.transport =
        PacketFragments.wrapTransport(
            local.environment.transport(), local.environment.featureLevel());
    this.clock = clock;
    this.peerIncarnation = peerIncarnation;
    this.header = new PacketHeader(local.config.replicaCount());
  }

  PacketWriter createWriter(int peerIndex) {
    return new PacketWriter(this::sendPacket, peerIndex, this::writeHeader);
  }

  /** The feature level can rise between a packet's header and its last section. */
  private void sendPacket(int peerIndex, byte[] packet, int length) {
    PacketHeader.writeFeatureLevel(packet, local.environment.featureLevel().getLevel());
    transport.sendPacket(peerIndex, packet, length);
  }

  private void writeHeader(ByteBuffer buffer) {
    header.shardFingerprint = local.config.shardFingerprint();
    header.senderIndex = local.config.replicaIndex();
    System.arraycopy(local.incarnations, 0, header.incarnations, 0, local.incarnations.length);
    header.readReplicaIncarnation =
        local.config.isReadReplica() ? local.readReplicaIncarnation : peerIncarnation;
    header.packetNumber++;
    header.sendNanos = local.getNowNanos();
    header.clock = local.clock.getLastClock();
    header.clockReport = clock.getReport(header.sendNanos);
    header.serving = local.getState() == ReplicaState.SERVING;
    header.purgeState = local.purgeBound.getState();
    header.votesForPurgeBound = local.votesForPurgeBound();
    header.lacksKeptEntries = local.getVisibleThrough() < header.purgeState.loss().keptClock();
    header.hasShardData = local.hasShardData();
    header.encodeTo(buffer);
  }
}

package dev.currant.core.gate;

import dev.currant.core.peer.LocalReplica;
import dev.currant.core.peer.Peer;
import dev.currant.core.peer.PeerSet;
import dev.currant.core.peer.RowLookup;
import dev.currant.core.replication.EntryTable;
import dev.currant.core.replication.InFlightEntry;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.Row;
import dev.currant.core.time.Times;
import dev.currant.core.wire.EntryRecord;
import dev.currant.core.wire.PacketSection;
import dev.currant.core.wire.PacketWriter;
import dev.currant.core.wire.Section;
import dev.currant.protocol.Slots;
import java.nio.ByteBuffer;

/**
 * Answers a peer's quorum read with the highest visible or pending version of the key. Owned by the
 * replica thread.
 */
public final class QuorumResponder {
  private static final int REPLY_HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES;
  private static final int MAX_RECORD_BYTES = PacketWriter.MAX_SECTION_BYTES - REPLY_HEADER_BYTES;

  private final LocalReplica local;
  private final PeerSet peers;
  private final EntryTable table;
  private final RowLookup rowLookup;

  public QuorumResponder(LocalReplica local, PeerSet peers, EntryTable table) {
    this.local = local;
    this.peers = peers;
    this.table = table;
    this.rowLookup = RowLookup.createForQuorumReads(local, MAX_RECORD_BYTES);
  }

  public void receiveRequest(Peer peer, PacketSection.QuorumRequest request) {
    long knownVersion = request.knownVersion();
    byte[] key = request.key();
    if (!local.isVoting()) {
      return;
    }
    int slot = Slots.computeSlot(key);
    if (local.slots.copies.defersRows(slot)) {
      return;
    }
    table.reservations.reserveKey(key, request.reservedStamp());
    // Pending entries are read first: one that becomes visible meanwhile is then in the row.
    InFlightEntry highest =
        request.reservedStamp() == 0
            ? table.findHighestReleasedPending(key)
            : table.findHighestPending(key, Times.DISTANT_FUTURE, Long.MAX_VALUE);
    EntryRecord pending =
        highest == null ? null : highest.describePending(key, local.config.replicaIndex());
    int slotEpoch = local.slots.getCommittedEpoch(slot);
    rowLookup.lookUpRow(
        key,
        row -> {
          EntryRecord record =
              pending != null && pending.version() > row.version
                  ? pending
                  : describeRow(key, row, knownVersion);
          if (record.version() <= knownVersion || record.getEncodedBytes() > MAX_RECORD_BYTES) {
            record = record.dropPayload();
          }
          // A peer that has missed a move of the slot must first learn of it from the streams.
          boolean knowsOwner = request.slotEpoch() >= local.slots.getEpoch(slot);
          // The id means nothing to a later incarnation of the peer.
          if (peers.getPeer(peer.index).equals(peer) && knowsOwner) {
            record.encodeTo(beginReply(peer, record).putLong(request.id()).putInt(slotEpoch));
          }
        });
  }

  private ByteBuffer beginReply(Peer peer, EntryRecord record) {
    long expiryBound = local.expiryBound.getClock();
    int bodyBytes = REPLY_HEADER_BYTES + record.getEncodedBytes();
    return expiryBound == 0
        ? peer.writer.beginSection(Section.QUORUM_REPLY, bodyBytes - Long.BYTES)
        : peer.writer
            .beginSection(Section.QUORUM_REPLY_WITH_EXPIRY, bodyBytes)
            .putLong(expiryBound);
  }

  private static EntryRecord describeRow(byte[] key, Row row, long knownVersion) {
    boolean needsEntry = row.version > knownVersion && row.valueLength <= MAX_RECORD_BYTES;
    Entry entry = needsEntry ? row.toEntry(key) : null;
    return new EntryRecord(row.version, false, true, Times.DISTANT_FUTURE, entry);
  }
}

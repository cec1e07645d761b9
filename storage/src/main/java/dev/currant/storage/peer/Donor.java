package dev.currant.storage.peer;

import dev.currant.core.move.SlotManifest;
import dev.currant.core.spi.Entry;
import dev.currant.core.spi.RowBatch;
import dev.currant.protocol.Slots;
import dev.currant.storage.log.LogReplay;
import dev.currant.storage.log.WriteAheadLog;
import dev.currant.storage.peer.FrameConnection.Frame;
import dev.currant.storage.rows.CachedRowStore;
import dev.currant.storage.rows.ImportProgress;
import dev.currant.storage.rows.RowCodec;
import dev.currant.storage.rows.RowDatabase;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Answers the requests of peers that catch up or compare rows. Thread-safe. */
final class Donor {
  /** A shorter replay is faster than any snapshot. See journal/catch-up.md. */
  private static final long MIN_SNAPSHOT_REPLAY_BYTES = 128L << 20;

  private static final int SNAPSHOT_SPEED_RATIO = 8;

  /** At the pacer's minimum rate, this takes far less than a pin's timeout. */
  private static final int BYTES_PER_PIN_RENEWAL = 128 << 10;

  private static final int MAX_UNSETTLED_KEY_COUNT = 100_000;

  private final CachedRowStore rowStore;
  private final WriteAheadLog log;
  private final ImportProgress importProgress;
  private final ReplicaAccess replica;
  private final MoveDonor moveDonor;
  private final RepairCursor repairCursor;
  private final TransferPacer pacer = new TransferPacer(System.nanoTime());
  private final Map<FrameConnection, Long> unconfirmedTransfers = new ConcurrentHashMap<>();

  /** Identifies this incarnation's log, in which a peer may resume an interrupted replay. */
  private final long resumeId = new SecureRandom().nextLong();

  Donor(
      CachedRowStore rowStore,
      WriteAheadLog log,
      ImportProgress importProgress,
      ReplicaAccess replica,
      RepairCursor repairCursor) {
    this.repairCursor = repairCursor;
    this.rowStore = rowStore;
    this.log = log;
    this.importProgress = importProgress;
    this.replica = replica;
    this.moveDonor = new MoveDonor(log, importProgress, replica);
  }

  void answerRequest(Frame request, FrameConnection connection) throws IOException {
    ByteBuffer payload = request.payload();
    switch (request.type()) {
      case REPLAY_REQUEST, SNAPSHOT_REQUEST -> continueTransfer(request, connection);
      case SNAPSHOT_RECEIVED -> {
        unconfirmedTransfers.remove(connection);
        connection.sendNumbers(FrameType.SNAPSHOT_RECEIVED);
      }
      case DIGEST_REQUEST -> sendDigest(readRange(payload), payload, connection);
      case REPAIR_REQUEST -> sendNewerRows(readRange(payload), payload, connection);
      case HOT_KEYS_REQUEST ->
          HotKeyTransfer.sendKeys(
              rowStore, new RowSender(connection, replica, FrameType.HOT_KEYS, pacer));
      case MOVE_MESSAGE -> moveDonor.receiveMessage(payload);
      case CHANGES_REQUEST -> moveDonor.sendChanges(payload, connection);
      case SIZE_REQUEST -> sendSizes(payload, connection);
      case BATCH -> receiveBatch(payload);
      default -> throw new ProtocolException(request.type() + " is not a request");
    }
  }

  /** Releases the log that a move's follower or a failed snapshot on {@code connection} pinned. */
  void recordDisconnection(FrameConnection connection) {
    log.getPins().releasePin(connection);
    Long transferId = unconfirmedTransfers.remove(connection);
    if (transferId != null) {
      log.getPins().releasePin(transferId);
    }
  }

  private void continueTransfer(Frame request, FrameConnection connection) throws IOException {
    ByteBuffer payload = request.payload();
    long transferId = payload.getLong();
    unconfirmedTransfers.put(connection, transferId);
    if (request.type() == FrameType.REPLAY_REQUEST) {
      sendReplay(transferId, payload, connection);
      unconfirmedTransfers.remove(connection);
    } else {
      sendSnapshot(transferId, payload, connection);
    }
  }

  private void sendSizes(ByteBuffer request, FrameConnection connection) throws IOException {
    int moveEpoch = request.getInt();
    int lossSequence = request.getInt();
    int attempt = rowStore.getSlotCopies().getManifest().getCurrentAttempt(moveEpoch);
    if (moveEpoch != SnapshotOrigin.OWN_SHARD) {
      moveDonor.requireDonor(moveEpoch, lossSequence);
    }
    connection.sendNumbers(
        FrameType.SIZE,
        rowStore.getDatabase().getUncompressedBytes(),
        rowStore.getDatabase().estimateSizeBytes(BitSet.valueOf(request)),
        attempt);
  }

  private void receiveBatch(ByteBuffer payload) throws ProtocolException {
    try {
      replica.stageBatch(payload.getLong(), RowBatch.decodeFrom(payload));
    } catch (IllegalArgumentException error) {
      throw new ProtocolException(error.getMessage());
    }
  }

  private void sendReplay(long transferId, ByteBuffer request, FrameConnection connection)
      throws IOException {
    long sinceClock = request.getLong();
    boolean resumes = request.getLong() == resumeId;
    long resumeClock = request.getLong();
    boolean acceptsFasterSnapshot = request.getLong() != 0;
    long readerClock = request.getLong();
    long startClock = resumes ? Math.max(sinceClock, resumeClock) : sinceClock;
    LogReplay replay = log.openReplay();
    long logFloor = replay.getFloorClock();
    long requiredClock = Math.max(readerClock, importProgress.getMinimumClock());
    RowDatabase database = rowStore.getDatabase();
    long storeBytes = database.getUncompressedBytes();
    long maxReplayBytes = Math.max(MIN_SNAPSHOT_REPLAY_BYTES, storeBytes / SNAPSHOT_SPEED_RATIO);
    if (acceptsFasterSnapshot && replay.getBytesAfter(startClock) > maxReplayBytes) {
      long clock = Math.min(replay.findClockWithin(maxReplayBytes), log.getInstalledThrough());
      requiredClock = Math.max(requiredClock, clock);
    }
    if (sinceClock < requiredClock || startClock < logFloor) {
      connection.sendNumbers(
          FrameType.SNAPSHOT_REQUIRED,
          resumeId,
          logFloor,
          Math.max(requiredClock, logFloor),
          RowCodec.getSlot(database.findFirstPosition()),
          RowCodec.getSlot(database.findLastPosition()),
          storeBytes);
      return;
    }
    connection.sendNumbers(FrameType.REPLAY_START, resumeId, replay.getBytesAfter(startClock));
    RowSender sender = new RowSender(connection, replica, FrameType.ENTRIES, pacer);
    // These decide which of the replayed rows are obsolete, and may no longer be in the log.
    for (Entry row : getManifest().getControlRows()) {
      sender.addEntry(row);
    }
    log.getPins().movePin(transferId, startClock);
    replay.visitBatches(
        startClock,
        (clock, entries) -> {
          log.getPins().movePin(transferId, clock);
          sender.addBatch(clock, entries);
        });
    log.getPins().releasePin(transferId);
    sender.finishRows(replay.getVisibleThrough());
  }

  private void sendSnapshot(long transferId, ByteBuffer request, FrameConnection connection)
      throws IOException {
    long firstSlot = request.getLong();
    long endSlot = request.getLong();
    int moveEpoch = (int) request.getLong();
    if (firstSlot < 0 || firstSlot >= endSlot || endSlot > Slots.SLOT_COUNT) {
      throw new ProtocolException("invalid slot range " + firstSlot + " to " + endSlot);
    }
    long visibleThrough =
        Math.max(
            LogReplay.MIN_SNAPSHOT_CLOCK,
            Math.max(log.getInstalledThrough(), importProgress.getMinimumClock()));
    log.getPins().pinLog(transferId, visibleThrough);
    SlotManifest manifest = getManifest();
    if (moveEpoch != SnapshotOrigin.OWN_SHARD) {
      moveDonor.requireDonor(moveEpoch, (int) request.getLong());
    }
    // Deletes the rows that the manifest has disowned.
    rowStore.getSlotCopies().flushManifest();
    byte[] encoded = manifest.encodeManifest();
    connection.sendFrame(
        FrameType.SNAPSHOT_START,
        FrameConnection.allocateFrame(Long.BYTES + encoded.length)
            .putLong(visibleThrough)
            .put(encoded));
    RowSender sender = new RowSender(connection, replica, FrameType.ROWS, pacer);
    long[] rowCount = {0};
    long[] bytesSinceRenewal = {0};
    rowStore
        .getScanner()
        .visitRows(
            RowCodec.getSlotPosition((int) firstSlot),
            RowCodec.getSlotPosition((int) endSlot),
            row -> {
              if (rowCount[0] == 0) {
                requireManifest(manifest);
              }
              rowCount[0]++;
              bytesSinceRenewal[0] += row.getSizeBytes();
              if (bytesSinceRenewal[0] >= BYTES_PER_PIN_RENEWAL) {
                bytesSinceRenewal[0] = 0;
                log.getPins().pinLog(transferId, visibleThrough);
              }
              row.writeRow(sender.reserveRow(row.getSizeBytes()));
              return true;
            });
    if (rowCount[0] == 0) {
      requireManifest(manifest);
    }
    sender.finishRows(0);
  }

  private SlotManifest getManifest() {
    return rowStore.getSlotCopies().getManifest();
  }

  /** An iterator shows the rows as they were at its start, so one check covers them all. */
  private void requireManifest(SlotManifest expected) throws IOException {
    if (!getManifest().equals(expected)) {
      throw new IOException("a move took a step while the rows were read");
    }
  }

  private void sendDigest(DigestRange range, ByteBuffer request, FrameConnection connection)
      throws IOException {
    LongSet excludedKeys = new LongOpenHashSet();
    while (request.hasRemaining()) {
      excludedKeys.add(request.getLong());
    }
    long[] digest = {0};
    long[] rowCount = {0};
    LongArrayList unsettledKeys = new LongArrayList();
    visitRange(
        range,
        range.settledClock(),
        row -> {
          rowCount[0]++;
          long keyHash = row.hashKey(range.hashSeed());
          if (row.isPurgedBy(range.purgeBound())) {
            return true;
          }
          if (!range.isSettled(row.getVersion())) {
            unsettledKeys.add(keyHash);
          } else if (!excludedKeys.contains(keyHash)) {
            digest[0] += DigestRange.hashVersion(keyHash, row.getVersion());
          }
          if (unsettledKeys.size() > MAX_UNSETTLED_KEY_COUNT) {
            throw new IOException("over " + MAX_UNSETTLED_KEY_COUNT + " rows are not settled");
          }
          return true;
        });
    repairCursor.recordComparison(range, rowCount[0]);
    unsettledKeys.add(0, digest[0]);
    connection.sendNumbers(FrameType.DIGEST, unsettledKeys.toLongArray());
  }

  private void sendNewerRows(DigestRange range, ByteBuffer request, FrameConnection connection)
      throws IOException {
    repairCursor.recordMismatch(range);
    Long2LongMap peerVersions = new Long2LongOpenHashMap();
    while (request.hasRemaining()) {
      peerVersions.put(request.getLong(), request.getLong());
    }
    RowSender sender = new RowSender(connection, replica, FrameType.ENTRIES, pacer);
    sender.setCompletedClock(log.getInstalledThrough());
    visitRange(
        range,
        Long.MAX_VALUE,
        row -> {
          long version = row.getVersion();
          if (range.isSettled(version)
              && !row.isPurgedBy(range.purgeBound())
              && version > peerVersions.get(row.hashKey(range.hashSeed()))) {
            sender.addEntry(row.toEntry());
          }
          return true;
        });
    sender.finishRows(0);
  }

  private void visitRange(DigestRange range, long requiredClock, RowDatabase.RowVisitor visitor)
      throws IOException {
    SlotManifest manifest = getManifest();
    if (manifest.hasSlotsInTransit() || manifest.getSettledEpoch() != range.moveEpoch()) {
      throw new IOException("the replicas are at different steps of a move");
    }
    rowStore.getSlotCopies().flushManifest();
    rowStore
        .getScanner()
        .limitToClock(requiredClock)
        .visitRows(range.startPosition(), range.endPosition(), visitor);
    requireManifest(manifest);
  }

  private static DigestRange readRange(ByteBuffer request) throws ProtocolException {
    DigestRange range = DigestRange.readRange(request);
    if (range.startPosition() < 0
        || range.startPosition() > range.endPosition()
        || range.endPosition() > RowCodec.END_POSITION) {
      throw new ProtocolException("invalid " + range);
    }
    return range;
  }
}

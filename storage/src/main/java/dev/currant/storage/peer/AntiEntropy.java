package dev.currant.storage.peer;

import dev.currant.core.move.SlotCopies;
import dev.currant.storage.io.StorageThreads;
import dev.currant.storage.log.WriteAheadLog;
import dev.currant.storage.rows.RowCodec;
import dev.currant.storage.rows.RowScanner;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the rows with each other voter, one range at a time, and pulls those of which the peer
 * has a higher version. Peers repeat a range that differed, which repairs the other direction. Has
 * one thread.
 */
final class AntiEntropy implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AntiEntropy.class);

  /** Rows this much older than {@code visibleThrough} have reached every healthy replica. */
  private static final long SETTLING_NANOS = 5_000_000_000L;

  private static final long RETRY_DELAY_NANOS = 1_000_000_000L;
  private static final long PASS_DELAY_NANOS = 5_000_000_000L;

  /** A TLS handshake costs as much as a range. A replaced peer is left within this time. */
  private static final long MAX_CONNECTION_AGE_NANOS = 10_000_000_000L;

  private static final int MAX_RANGE_ROW_COUNT = 16_384;
  private static final int MAX_RANGE_BYTES = 8 << 20;

  /** Paces large values by their size. */
  private static final int BYTES_PER_PACED_ROW = 512;

  private final PeerNetwork network;
  private final RowScanner scanner;
  private final SlotCopies slotCopies;
  private final WriteAheadLog log;
  private final ReplicaAccess replica;
  private final StorageThreads threads;
  private final OpenConnections connections;
  private final RepairCursor cursor;
  private final LongAdder mismatchCount = new LongAdder();
  private final LongAdder repairedRowCount = new LongAdder();

  AntiEntropy(
      PeerNetwork network,
      RowScanner scanner,
      SlotCopies slotCopies,
      WriteAheadLog log,
      ReplicaAccess replica,
      RepairCursor cursor,
      StorageThreads threads) {
    this.cursor = cursor;
    this.network = network;
    this.scanner = scanner;
    this.slotCopies = slotCopies;
    this.log = log;
    this.replica = replica;
    this.threads = threads;
    connections = new OpenConnections(network);
  }

  void startRepair(int rowsPerSecond) {
    List<PeerLink> links =
        IntStream.range(0, network.voterCount())
            .filter(index -> index != network.localIndex())
            .mapToObj(PeerLink::new)
            .toList();
    if (!links.isEmpty()) {
      threads.startThread(
          "anti-entropy", () -> runRepairLoop(links, Math.ceilDiv(rowsPerSecond, links.size())));
    }
  }

  void describeStatus(Map<String, String> status) {
    cursor.describeStatus(status);
    status.put("repair_mismatched_ranges", Long.toString(mismatchCount.sum()));
    status.put("repair_repaired_rows", Long.toString(repairedRowCount.sum()));
  }

  @Override
  public void close() {
    connections.close();
  }

  /** {@code rowsPerSecond} is the pace of a pass, in which the voters take turns. */
  private void runRepairLoop(List<PeerLink> links, int rowsPerSecond) throws IOException {
    int rowLimit = Math.min(rowsPerSecond, MAX_RANGE_ROW_COUNT);
    int turnCount = network.isReadReplica() ? 1 : network.voterCount();
    long delayNanos = RETRY_DELAY_NANOS;
    while (threads.sleepUnlessStopping(delayNanos)) {
      delayNanos = RETRY_DELAY_NANOS;
      if (!replica.isServing()) {
        continue;
      }
      try {
        for (long position : cursor.takeMismatchPositions()) {
          repairRange(links, new LocalRange(position, rowLimit), true);
        }
        LocalRange local = new LocalRange(cursor.getPosition(), rowLimit);
        if (repairRange(links, local, false)) {
          delayNanos = turnCount * local.getPacedRowCount() * 1_000_000_000L / rowsPerSecond;
          delayNanos += local.range.endPosition() == RowCodec.END_POSITION ? PASS_DELAY_NANOS : 0;
          // Voters that started together would otherwise compare the same range at the same time.
          delayNanos = (long) (delayNanos * ThreadLocalRandom.current().nextDouble(0.8, 1.2));
        }
      } catch (IOException | RuntimeException error) {
        LOG.debug("The scan for a comparison failed and is repeated", error);
      }
    }
  }

  /**
   * Returns whether a peer answered. A first difference may be a row that was committed late, so
   * only a {@code repeated} one is repaired.
   */
  private boolean repairRange(List<PeerLink> links, LocalRange local, boolean repeated) {
    boolean compared = false;
    for (PeerLink link : links) {
      try {
        FrameConnection connection = link.getConnection();
        boolean differs = !matchesPeer(connection, local);
        if (differs && !repeated) {
          cursor.recordMismatch(local.range);
        } else if (differs) {
          mismatchCount.increment();
          pullNewerRows(connection, link.peerIndex, local);
        }
        compared = true;
      } catch (IOException | RuntimeException error) {
        link.closeConnection();
        LOG.debug("The comparison with replica {} failed", link.peerIndex, error);
      }
    }
    if (compared) {
      cursor.recordComparison(local.range, local.versions.size());
    }
    return compared;
  }

  /** Both sides leave out each key that is unsettled on either, so live writes never differ. */
  private static boolean matchesPeer(FrameConnection connection, LocalRange local)
      throws IOException {
    Long2LongMap settledVersions = new Long2LongOpenHashMap();
    LongArrayList unsettledKeys = new LongArrayList();
    for (Long2LongMap.Entry row : local.versions.long2LongEntrySet()) {
      if (!local.range.isSettled(row.getLongValue())) {
        unsettledKeys.add(row.getLongKey());
      } else {
        settledVersions.put(row.getLongKey(), row.getLongValue());
      }
    }
    ByteBuffer request = local.range.startFrame(unsettledKeys.size());
    for (long keyHash : unsettledKeys.toLongArray()) {
      request.putLong(keyHash);
    }
    connection.sendFrame(FrameType.DIGEST_REQUEST, request);
    ByteBuffer reply = connection.receiveFrame().requireType(FrameType.DIGEST);
    long peerDigest = reply.getLong();
    while (reply.hasRemaining()) {
      settledVersions.remove(reply.getLong());
    }
    long digest = 0;
    for (Long2LongMap.Entry row : settledVersions.long2LongEntrySet()) {
      digest += DigestRange.hashVersion(row.getLongKey(), row.getLongValue());
    }
    return digest == peerDigest;
  }

  private void pullNewerRows(FrameConnection connection, int peerIndex, LocalRange local)
      throws IOException {
    ByteBuffer request = local.range.startFrame(2 * local.versions.size());
    for (Long2LongMap.Entry row : local.versions.long2LongEntrySet()) {
      request.putLong(row.getLongKey()).putLong(row.getLongValue());
    }
    connection.sendFrame(FrameType.REPAIR_REQUEST, request);
    EntryReceiver.receiveEntries(
        connection,
        connections,
        (delivery, onAccepted) -> {
          int rowCount = delivery.entries().size();
          LOG.warn("Repairing {} rows of which replica {} has newer versions", rowCount, peerIndex);
          repairedRowCount.add(rowCount);
          replica.repairRows(
              delivery.entries(), delivery.donorClock(), delivery.completedClock(), onAccepted);
        });
  }

  /** The connection of one repair thread, which serves several ranges. */
  private final class PeerLink {
    private final int peerIndex;
    private @Nullable FrameConnection connection;
    private long connectedNanos;

    PeerLink(int peerIndex) {
      this.peerIndex = peerIndex;
    }

    FrameConnection getConnection() throws IOException {
      if (connection == null || System.nanoTime() - connectedNanos > MAX_CONNECTION_AGE_NANOS) {
        closeConnection();
        connection = connections.connectToPeer(peerIndex);
        connectedNanos = System.nanoTime();
      }
      return connection;
    }

    void closeConnection() {
      if (connection != null) {
        connections.closeConnection(connection);
        connection = null;
      }
    }
  }

  /** The versions of the local rows in one range, by key hash. */
  private final class LocalRange {
    private final Long2LongMap versions = new Long2LongOpenHashMap();
    private final DigestRange range;
    private long rowCount;
    private long sizeBytes;

    LocalRange(long startPosition, int rowLimit) throws IOException {
      long settledClock = log.getInstalledThrough() - SETTLING_NANOS;
      long hashSeed = ThreadLocalRandom.current().nextLong();
      long purgeBound = replica.getPurgeBound();
      int moveEpoch = slotCopies.getManifest().getSettledEpoch();
      long endPosition =
          scanner
              .limitToClock(settledClock)
              .visitPage(
                  startPosition,
                  RowCodec.END_POSITION,
                  rowLimit,
                  MAX_RANGE_BYTES,
                  row -> {
                    if (!row.isPurgedBy(purgeBound)) {
                      versions.put(row.hashKey(hashSeed), row.getVersion());
                    }
                    rowCount++;
                    sizeBytes += row.getSizeBytes();
                  });
      range =
          new DigestRange(
              startPosition, endPosition, settledClock, hashSeed, purgeBound, moveEpoch);
    }

    long getPacedRowCount() {
      return Math.max(rowCount, sizeBytes / BYTES_PER_PACED_ROW);
    }
  }
}

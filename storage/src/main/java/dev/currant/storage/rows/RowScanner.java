package dev.currant.storage.rows;

import dev.currant.core.spi.Entry;
import dev.currant.protocol.Slots;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;

/** Reads ranges of visible rows. Thread-safe; every method waits for the disk. */
public final class RowScanner {
  public static final int MAX_PAGE_BYTES = 4 << 20;
  private static final long DIGEST_SEED = 0x43757272616e7421L;

  /** The stored rows of a replica. Thread-safe. */
  public interface RowSource {
    /** Visits a range in position order. It may miss rows stamped after {@code requiredClock}. */
    void visitRows(
        long requiredClock, long startPosition, long endPosition, RowDatabase.RowVisitor visitor)
        throws IOException;
  }

  private final RowSource source;
  private final long requiredClock;

  RowScanner(RowDatabase database, UnwrittenRows unwrittenRows) {
    this(
        (clock, startPosition, endPosition, visitor) -> {
          unwrittenRows.writeRowsThrough(clock);
          database.visitRows(startPosition, endPosition, visitor);
        });
  }

  public RowScanner(RowSource source) {
    this(source, Long.MAX_VALUE);
  }

  private RowScanner(RowSource source, long requiredClock) {
    this.source = source;
    this.requiredClock = requiredClock;
  }

  /**
   * Returns a scanner that may miss rows stamped after {@code clock}, and so writes no buffer of
   * them early.
   */
  public RowScanner limitToClock(long clock) {
    return new RowScanner(source, clock);
  }

  /** Visits the rows of a range, including tombstones and all rows installed before the call. */
  public void visitRows(long startPosition, long endPosition, RowDatabase.RowVisitor visitor)
      throws IOException {
    source.visitRows(requiredClock, startPosition, endPosition, visitor);
  }

  /**
   * Visits about {@code rowLimit} rows or {@code byteLimit} bytes. Rows of one position stay
   * together.
   *
   * @return the first position not visited, or {@code endPosition}
   */
  public long visitPage(
      long startPosition,
      long endPosition,
      int rowLimit,
      int byteLimit,
      Consumer<StoredRow> consumer)
      throws IOException {
    var visitor =
        new RowDatabase.RowVisitor() {
          long nextPosition = endPosition;
          long lastPosition = -1;
          long rowCount;
          long sizeBytes;

          @Override
          public boolean visitRow(StoredRow row) {
            long position = row.getPosition();
            if (position != lastPosition && (rowCount >= rowLimit || sizeBytes >= byteLimit)) {
              nextPosition = position;
              return false;
            }
            lastPosition = position;
            rowCount++;
            sizeBytes += row.getSizeBytes();
            consumer.accept(row);
            return true;
          }
        };
    visitRows(startPosition, endPosition, visitor);
    return visitor.nextPosition;
  }

  /** Returns the keys with a value, and the deleted keys with a sequence number. */
  public ScanPage scanRows(long cursor, int endSlot, int rowLimit) throws IOException {
    if (endSlot < 0 || endSlot > Slots.SLOT_COUNT || rowLimit < 1) {
      throw new IllegalArgumentException("invalid endSlot " + endSlot + " or rowLimit " + rowLimit);
    }
    long endPosition = RowCodec.getSlotPosition(endSlot);
    if (cursor < 0 || cursor > endPosition) {
      throw new IllegalArgumentException("cursor " + cursor + " is not in 0.." + endPosition);
    }
    List<Entry> rows = new ArrayList<>();
    long nextCursor =
        visitPage(
            cursor,
            endPosition,
            rowLimit,
            MAX_PAGE_BYTES,
            row -> {
              if (!row.isPurgeable() && !row.isJobRecord()) {
                rows.add(row.toEntry());
              }
            });
    return new ScanPage(rows, nextCursor);
  }

  /**
   * Returns the row count and a hash of all keys, versions and values, with the tombstones above
   * {@code purgeBound}. Job records are hashed, but not counted.
   */
  public String computeDigest(long purgeBound) throws IOException {
    long[] countAndSum = {0, 0};
    visitRows(
        0,
        RowCodec.END_POSITION,
        row -> {
          if (!row.isPurgedBy(purgeBound)) {
            countAndSum[0] += row.isJobRecord() ? 0 : 1;
            countAndSum[1] += row.hashRow(DIGEST_SEED);
          }
          return true;
        });
    return countAndSum[0] + ":" + HexFormat.of().toHexDigits(countAndSum[1]);
  }
}

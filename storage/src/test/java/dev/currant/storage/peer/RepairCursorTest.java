package dev.currant.storage.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.storage.rows.RowCodec;
import org.junit.jupiter.api.Test;

class RepairCursorTest {
  private final RepairCursor cursor = new RepairCursor();

  @Test
  void skipsOnlyPositionsThatWereCompared() {
    cursor.recordComparison(createRange(0, 100), 1);
    cursor.recordComparison(createRange(150, 300), 1);
    assertThat(cursor.getPosition()).isEqualTo(100);

    cursor.recordComparison(createRange(50, 200), 1);
    cursor.recordComparison(createRange(0, 100), 1);
    assertThat(cursor.getPosition()).isEqualTo(200);

    cursor.recordComparison(createRange(200, RowCodec.END_POSITION), 1);
    assertThat(cursor.getPosition()).isZero();
  }

  @Test
  void rangeInWhichPeersFoundADifferenceIsRepeatedOnce() {
    cursor.recordMismatch(createRange(100, 200));
    cursor.recordMismatch(createRange(200, 300));
    cursor.recordMismatch(createRange(100, 200));

    assertThat(cursor.takeMismatchPositions()).containsExactly(100L, 200L);
    assertThat(cursor.takeMismatchPositions()).isEmpty();
  }

  private static DigestRange createRange(long startPosition, long endPosition) {
    return new DigestRange(startPosition, endPosition, 0, 0, 0, 0);
  }
}

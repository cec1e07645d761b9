package dev.currant.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class StockLedgerTest {
  @Test
  void unknownDecrementMayOrMayNotApply() {
    assertThat(countViolations(StockLedger::recordUnknownOutcome, 1)).isZero();
    assertThat(countViolations(StockLedger::recordUnknownOutcome, 2)).isZero();
  }

  @Test
  void detectsUnitThatIsSoldTwiceOrMissingOrNotDeducted() {
    assertThat(countViolations(ledger -> ledger.recordSale(3, 2), 2)).isOne();
    assertThat(countViolations(_ -> {}, 1)).isOne();
    assertThat(countViolations(_ -> {}, 3)).isOne();
  }

  @Test
  void detectsConflictWhileUnitsRemain() {
    assertThat(countViolations(StockLedger::recordConflict, 2)).isEqualTo(2);
  }

  @Test
  void onlyAnEstimateMayBeStale() {
    assertThat(countViolations(ledger -> ledger.recordRead(2, 3, true), 2)).isOne();
    assertThat(countViolations(ledger -> ledger.recordRead(2, 3, false), 2)).isZero();
  }

  @Test
  void detectsUnitThatTwoProcessesSell() {
    assertThat(countViolationsOfTwoProcesses(1, 1)).isZero();
    assertThat(countViolationsOfTwoProcesses(2, 2)).isOne();
  }

  /** The first process sells unit 2 of three, and the second {@code unit}. */
  private static long countViolationsOfTwoProcesses(long unit, long remainingCount) {
    StockLedger first = new StockLedger(3);
    StockLedger second = new StockLedger(3);
    first.recordSale(3, 2);
    second.recordSale(3, unit);
    return StockLedger.summarizeSale(
            List.of(
                first.exportPart("checkout", remainingCount),
                second.exportPart("checkout", remainingCount)))
        .violationCount();
  }

  /** Sells one of three units before {@code history}. */
  private static long countViolations(Consumer<StockLedger> history, long remainingCount) {
    StockLedger ledger = new StockLedger(3);
    ledger.recordSale(3, 2);
    history.accept(ledger);
    return StockLedger.summarizeSale(List.of(ledger.exportPart("checkout", remainingCount)))
        .violationCount();
  }
}

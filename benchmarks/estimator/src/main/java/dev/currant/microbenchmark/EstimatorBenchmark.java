package dev.currant.microbenchmark;

import dev.currant.core.api.AckHold;
import dev.currant.core.api.ReplicaConfig;
import dev.currant.core.estimator.Estimator;
import dev.currant.core.estimator.ReadEvidence;
import dev.currant.core.estimator.RiskModel;
import dev.currant.core.estimator.RowScorer;
import dev.currant.core.spi.Row;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** The cost of each estimator operation, on rows of mixed histories in the processor's cache. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(value = 1, jvmArgs = "-XX:+UseZGC")
public class EstimatorBenchmark {
  private static final int ROW_COUNT = 4096;
  private static final long CLOCK = 1L << 60;
  private static final long GAP_NANOS = 30_000_000;
  private static final long REBUILD_INTERVAL_NANOS = 20_000_000;
  private static final double CONFIDENCE = 0.999;

  private final Estimator estimator = new Estimator(ReplicaConfig.createDefault(0, AckHold.OFF), 0);
  private final ReadEvidence evidence = estimator.createEvidence(() -> this.nowNanos / 5_000);
  private final RowScorer scorer = new RowScorer();
  private final Row[] rows = new Row[ROW_COUNT];
  private RiskModel model;
  private long nowNanos;
  private int rowIndex;

  public EstimatorBenchmark() {
    SplittableRandom random = new SplittableRandom(1);
    model = estimator.refreshModel(nowNanos, CLOCK, _ -> 2 * GAP_NANOS);
    for (int index = 0; index < ROW_COUNT; index++) {
      Row row = new Row();
      long intervalNanos = 1L << random.nextInt(28, 42);
      row.cacheHandle = index;
      row.version = CLOCK - random.nextLong(intervalNanos);
      long previousVersion = random.nextBoolean() ? row.version - intervalNanos : 0;
      row.writeHistory = estimator.updateHistory(previousVersion, 0, row.version);
      long markClock = CLOCK - (1L << random.nextInt(20, 40));
      row.readMark =
          scorer
              .prepareReads(model, markClock, GAP_NANOS, GAP_NANOS, CONFIDENCE)
              .recordCandidate(row, evidence);
      rows[index] = row;
    }
    for (int rebuildCount = 0; rebuildCount < 200; rebuildCount++) {
      model = rebuildModel();
    }
    prepareReads();
    if (model.getMaxGapNanos() < GAP_NANOS) {
      throw new IllegalStateException("the model refuses every read without scoring it");
    }
  }

  /** Runs at most once per batch of reads, and again for each read that has waited. */
  @Benchmark
  public RowScorer prepareReads() {
    return scorer.prepareReads(model, CLOCK, GAP_NANOS, GAP_NANOS, CONFIDENCE);
  }

  /** Runs for every read behind a gap. */
  @Benchmark
  public double scoreRead() {
    return scorer.scoreRead(getNextRow());
  }

  /** Runs for every estimated read, and for at most one in 16 of the others. */
  @Benchmark
  public int recordCandidate() {
    return scorer.recordCandidate(getNextRow(), evidence);
  }

  /** Runs for every write. */
  @Benchmark
  public long updateHistory() {
    Row row = getNextRow();
    return estimator.updateHistory(row.version, row.writeHistory, CLOCK + 1);
  }

  /** Runs 50 times a second; every tenth call also computes the risk table. */
  @Benchmark
  public RiskModel rebuildModel() {
    recordCandidate();
    nowNanos += REBUILD_INTERVAL_NANOS;
    return estimator.refreshModel(nowNanos, CLOCK, _ -> 2 * GAP_NANOS);
  }

  private Row getNextRow() {
    return rows[rowIndex++ & (ROW_COUNT - 1)];
  }
}

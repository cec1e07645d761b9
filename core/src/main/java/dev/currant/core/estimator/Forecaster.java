package dev.currant.core.estimator;

import dev.currant.core.spi.CalibrationStore;
import dev.currant.core.spi.Row;
import dev.currant.core.time.Times;
import dev.currant.protocol.Versions;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;

/**
 * Learns the {@link Forecast} from a sample of the reads. A sampled key becomes a probe: its row is
 * read again later, which shows whether a gap would have made it stale, and from which length on.
 * Memory and time depend neither on the number of keys nor on the write rate. Owned by the replica
 * thread, except where noted. See journal/long-gap-confidence.md.
 */
public final class Forecaster {
  /** The row cache. */
  public interface RowSource {
    boolean readCachedRow(byte[] keyBuffer, int keyOffset, int keyLength, Row row);
  }

  public static final int SAMPLES_PER_SECOND = 32;

  /** The least mean number of reads per sample, which limits the cost per read at a low rate. */
  private static final int MIN_STRIDE = 64;

  private static final int MAX_STRIDE = 1 << 20;
  private static final int MAX_QUEUED_SAMPLE_COUNT = 4 * SAMPLES_PER_SECOND;
  private static final int MAX_PROBE_COUNT = 16_384;
  private static final int SAMPLES_PER_BURST_SAMPLE = 4;
  private static final long UPDATE_INTERVAL_NANOS = Times.SECOND;
  private static final long SAVE_INTERVAL_NANOS = 30 * Times.SECOND;

  /** After a longer delay, as in a cut, the histories no longer show a probe's first write. */
  private static final long MAX_PROBE_DELAY_NANOS = 3 * UPDATE_INTERVAL_NANOS;

  @SuppressWarnings("ArrayRecordComponent") // Probes are never compared.
  private record Probe(
      byte[] key, long version, int historyClass, long startClock, long endClock) {}

  private final RowSource rowSource;
  private final CalibrationStore store;
  private final Queue<byte[]> sampledKeys = new ArrayBlockingQueue<>(MAX_QUEUED_SAMPLE_COUNT);
  private final Queue<Probe> probes =
      new PriorityQueue<>(Comparator.comparingLong(Probe::endClock));
  private final Row row = new Row();
  private final BurstCounts burstCounts;
  private final ForecastModel model;
  private volatile Forecast forecast;
  private volatile int stride = MIN_STRIDE;
  private long lastUpdateNanos = Times.DISTANT_PAST;
  private long lastSaveNanos = Times.DISTANT_PAST;
  private long startedProbeCount;
  private long observationCount;
  private long savedObservationCount;

  public Forecaster(RowSource rowSource, CalibrationStore store) {
    this.rowSource = rowSource;
    this.store = store;
    row.maxValueBytes = 0;
    burstCounts = new BurstCounts(rowSource);
    model = new ForecastModel(burstCounts, store.getInitialState());
    forecast = model.buildForecast();
  }

  /** Thread-safe. */
  public Forecast getForecast() {
    return forecast;
  }

  /** Thread-safe. */
  public ReadSampler createSampler() {
    return new ReadSampler(this);
  }

  /** Returns the mean number of reads until the reader's next sample. Thread-safe. */
  public int addSample(byte[] key) {
    sampledKeys.offer(key);
    return stride;
  }

  /**
   * Starts and finishes probes, if that is due. Nothing is learned while the horizon lags, since
   * the missing writes would look like calm.
   *
   * @param clock the shard time
   * @param horizonClock the shard time through which the rows are current
   */
  public void updateForecast(long nowNanos, long clock, long horizonClock) {
    if (nowNanos - lastUpdateNanos < UPDATE_INTERVAL_NANOS) {
      return;
    }
    adjustStride(nowNanos - lastUpdateNanos);
    lastUpdateNanos = nowNanos;
    if (clock - horizonClock < UPDATE_INTERVAL_NANOS) {
      runProbes(Math.min(clock, horizonClock));
    } else {
      sampledKeys.clear();
    }
    if (observationCount > savedObservationCount
        && nowNanos - lastSaveNanos >= SAVE_INTERVAL_NANOS) {
      lastSaveNanos = nowNanos;
      savedObservationCount = observationCount;
      store.saveState(model.encodeState());
    }
  }

  /** Moves the stride halfway to the one that would have given {@link #SAMPLES_PER_SECOND}. */
  private void adjustStride(long elapsedNanos) {
    double samplesPerSecond = (double) sampledKeys.size() * Times.SECOND / (double) elapsedNanos;
    double factor = (1 + samplesPerSecond / SAMPLES_PER_SECOND) / 2;
    stride = Math.clamp((long) (stride * factor), MIN_STRIDE, MAX_STRIDE);
  }

  private void runProbes(long clock) {
    while (!probes.isEmpty() && probes.element().endClock() <= clock) {
      finishProbe(probes.remove(), clock);
    }
    for (int remainingCount = sampledKeys.size(); remainingCount > 0; remainingCount--) {
      startProbe(sampledKeys.remove(), clock);
    }
    burstCounts.finishProbes(clock);
    model.refreshOneCurve();
    forecast = model.buildForecast();
  }

  private void startProbe(byte[] key, long clock) {
    if (probes.size() < MAX_PROBE_COUNT && rowSource.readCachedRow(key, 0, key.length, row)) {
      int historyClass = HistoryClasses.findClass(row.version, row.writeHistory);
      long durationNanos = SurvivalCounts.getProbeNanos(AgeBins.computeAge(row.version, clock));
      probes.add(new Probe(key, row.version, historyClass, clock, clock + durationNanos));
      model.addRead(row, clock);
      if (++startedProbeCount % SAMPLES_PER_BURST_SAMPLE == 0) {
        burstCounts.addRead(key, row, clock);
      }
    }
  }

  private void finishProbe(Probe probe, long clock) {
    if (clock - probe.endClock() > MAX_PROBE_DELAY_NANOS
        || !rowSource.readCachedRow(probe.key(), 0, probe.key().length, row)) {
      return;
    }
    long startAgeNanos = AgeBins.computeAge(probe.version(), probe.startClock());
    long durationNanos = clock - probe.startClock();
    long writeAgeNanos =
        row.version == probe.version() || !Versions.isWritten(row.version)
            ? SurvivalCounts.NO_WRITE
            : startAgeNanos + Math.clamp(findFirstWriteDelay(probe), 0, durationNanos);
    model.addObservation(
        probe.historyClass(), startAgeNanos, startAgeNanos + durationNanos, writeAgeNanos);
    observationCount++;
  }

  /** Returns the time from the probe's start to the first write, by the history of {@link #row}. */
  private long findFirstWriteDelay(Probe probe) {
    long delayNanos = Versions.getStamp(row.version) - probe.startClock();
    int intervalCount = WriteHistory.countIntervals(row.writeHistory);
    for (int index = 0; index < intervalCount; index++) {
      float intervalNanos = WriteHistory.getIntervalNanos(row.writeHistory, index);
      if (intervalNanos * WriteHistory.MAX_TRUNCATION_FACTOR >= (float) delayNanos) {
        return delayNanos;
      }
      delayNanos -= (long) intervalNanos;
    }
    // A full history has lost the first write, which lies anywhere before its oldest one.
    return intervalCount < WriteHistory.MAX_INTERVAL_COUNT ? delayNanos : delayNanos / 2;
  }
}

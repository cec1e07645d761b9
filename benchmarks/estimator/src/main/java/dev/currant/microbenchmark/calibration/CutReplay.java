package dev.currant.microbenchmark.calibration;

import static dev.currant.core.time.Times.SECOND;
import static dev.currant.microbenchmark.calibration.ReplayedRows.START_CLOCK;

import dev.currant.core.estimator.Forecast;
import dev.currant.core.estimator.Forecaster;
import dev.currant.core.spi.CalibrationStore;
import dev.currant.core.spi.Row;
import dev.currant.microbenchmark.traffic.CatalogTraffic;
import dev.currant.microbenchmark.traffic.TrafficShape;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Feeds one traffic to the product's {@link Forecaster}. At regular times it assumes that a cut
 * begins, and scores the confidence of every key, weighted by its reads at the end of each gap.
 */
final class CutReplay {
  static final List<Long> GAPS_SECONDS = List.of(1L, 10L, 60L, 600L);

  /** What the node knows when the cut begins. */
  enum NodeState {
    /** The write histories of two days, and the calibration of at least four hours. */
    RUNNING,

    /** It restarted 5 to 60 minutes earlier, with its saved calibration. */
    RESTARTED_EARLIER,

    /** It restarts as the cut begins, and has its saved calibration but no write history. */
    RESTARTED_IN_CUT,

    /** It has a new disk, and the histories and the calibration of 5 to 60 minutes. */
    REPLACED
  }

  private static final long HOUR = 3_600 * SECOND;
  private static final long READS_START_NANOS = 44 * HOUR;
  private static final long CUTS_START_NANOS = 48 * HOUR;
  private static final long CUTS_END_NANOS = 60 * HOUR;
  private static final long CUT_INTERVAL_NANOS = 97 * SECOND;
  private static final long WEIGHT_INTERVAL_NANOS = 10 * SECOND;
  private static final long WARM_UP_NANOS = 300 * SECOND;

  private static final class MemoryStore implements CalibrationStore {
    private byte[] savedState;

    MemoryStore(byte[] savedState) {
      this.savedState = savedState;
    }

    @Override
    public byte[] getInitialState() {
      return savedState;
    }

    @Override
    public void saveState(byte[] state) {
      savedState = state;
    }
  }

  private record Node(ReplayedRows rows, Forecaster forecaster, MemoryStore store) {}

  private final CatalogTraffic traffic;
  private final long[][] writeTimes;
  private final double[] cumulativeReadWeights;
  private final SplittableRandom random;
  private final Map<NodeState, Node> nodes = new EnumMap<>(NodeState.class);
  private final Map<NodeState, List<CalibrationScore>> scores = new EnumMap<>(NodeState.class);

  CutReplay(TrafficShape shape, long seed, int keyCount) {
    traffic = new CatalogTraffic(shape, seed, keyCount, CUTS_END_NANOS + HOUR);
    writeTimes =
        IntStream.range(0, keyCount).mapToObj(traffic::generateWriteTimes).toArray(long[][]::new);
    cumulativeReadWeights = new double[keyCount];
    random = new SplittableRandom(seed);
    for (NodeState state : NodeState.values()) {
      scores.put(state, GAPS_SECONDS.stream().map(_ -> new CalibrationScore()).toList());
    }
  }

  /** Returns, for each state, the scores in the order of {@link #GAPS_SECONDS}. */
  Map<NodeState, List<CalibrationScore>> runReplay() {
    nodes.put(NodeState.RUNNING, createNode(0, new byte[0]));
    for (long nowNanos = READS_START_NANOS; nowNanos < CUTS_END_NANOS; nowNanos += SECOND) {
      if (nowNanos % WEIGHT_INTERVAL_NANOS == 0) {
        updateReadWeights(nowNanos + WEIGHT_INTERVAL_NANOS / 2);
      }
      if (nowNanos % HOUR == 0 && nowNanos >= CUTS_START_NANOS) {
        nodes.put(NodeState.RESTARTED_EARLIER, restartNode(nowNanos));
        nodes.put(NodeState.REPLACED, createNode(nowNanos, new byte[0]));
      }
      for (Node node : nodes.values()) {
        runSecond(node, nowNanos);
      }
      if (nowNanos >= CUTS_START_NANOS && nowNanos % CUT_INTERVAL_NANOS == 0) {
        scoreCut(nowNanos);
      }
    }
    return scores;
  }

  private Node restartNode(long nowNanos) {
    return createNode(nowNanos, nodes.get(NodeState.RUNNING).store().getInitialState());
  }

  private Node createNode(long startNanos, byte[] savedState) {
    ReplayedRows rows = new ReplayedRows(writeTimes, startNanos);
    rows.setTime(startNanos);
    MemoryStore store = new MemoryStore(savedState);
    return new Node(rows, new Forecaster(rows, store), store);
  }

  /** The node's read rate is constant, so every cut has the same weight. */
  private double[] computeReadShares(long timeNanos) {
    double[] shares = new double[writeTimes.length];
    Arrays.setAll(shares, keyIndex -> traffic.computeReadWeight(keyIndex, timeNanos));
    double sum = Arrays.stream(shares).sum();
    Arrays.setAll(shares, keyIndex -> shares[keyIndex] / sum);
    return shares;
  }

  private void updateReadWeights(long timeNanos) {
    double sum = 0;
    for (int keyIndex = 0; keyIndex < writeTimes.length; keyIndex++) {
      sum += traffic.computeReadWeight(keyIndex, timeNanos);
      cumulativeReadWeights[keyIndex] = sum;
    }
  }

  private void runSecond(Node node, long nowNanos) {
    for (int index = 0; index < Forecaster.SAMPLES_PER_SECOND; index++) {
      double weight = random.nextDouble(cumulativeReadWeights[writeTimes.length - 1]);
      int position = Arrays.binarySearch(cumulativeReadWeights, weight);
      node.forecaster().addSample(ReplayedRows.encodeKey(position < 0 ? ~position : position));
    }
    node.rows().setTime(nowNanos);
    node.forecaster().updateForecast(nowNanos, START_CLOCK + nowNanos, START_CLOCK + nowNanos);
  }

  private void scoreCut(long cutNanos) {
    Map<NodeState, Node> cutNodes = new EnumMap<>(nodes);
    if (cutNanos % HOUR < WARM_UP_NANOS) {
      cutNodes.keySet().retainAll(List.of(NodeState.RUNNING));
    }
    cutNodes.put(NodeState.RESTARTED_IN_CUT, restartNode(cutNanos));
    Row row = new Row();
    for (int gapIndex = 0; gapIndex < GAPS_SECONDS.size(); gapIndex++) {
      long gapNanos = GAPS_SECONDS.get(gapIndex) * SECOND;
      double[] readShares = computeReadShares(cutNanos + gapNanos);
      double[] references = new double[writeTimes.length];
      Arrays.setAll(references, key -> traffic.computeReferenceConfidence(key, cutNanos, gapNanos));
      for (NodeState state : cutNodes.keySet()) {
        ReplayedRows rows = cutNodes.get(state).rows();
        Forecast forecast = cutNodes.get(state).forecaster().getForecast();
        CalibrationScore score = scores.get(state).get(gapIndex);
        for (int keyIndex = 0; keyIndex < writeTimes.length; keyIndex++) {
          rows.readRow(keyIndex, row);
          score.addAnswer(
              readShares[keyIndex],
              forecast.computeConfidence(row, START_CLOCK + cutNanos, gapNanos),
              references[keyIndex],
              rows.getNextWriteNanos(keyIndex) > cutNanos + gapNanos);
        }
      }
    }
  }
}

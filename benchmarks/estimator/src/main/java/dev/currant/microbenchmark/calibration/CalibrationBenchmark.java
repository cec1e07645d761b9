package dev.currant.microbenchmark.calibration;

import dev.currant.microbenchmark.calibration.CutReplay.NodeState;
import dev.currant.microbenchmark.traffic.TrafficShape;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Prints one line for each traffic shape, seed, node state and gap. */
public final class CalibrationBenchmark {
  private static final double MAX_OVERSTATEMENT = 0.02;
  private static final double MAX_BRIER_EXCESS = 0.03;
  private static final int KEY_COUNT = 20_000;

  /** The marketplace, with short sales that draw 200 times a key's usual reads. */
  private static final TrafficShape FREQUENT_SALES =
      new TrafficShape(
          "frequent-sales",
          TrafficShape.MARKETPLACE.readExponent(),
          TrafficShape.MARKETPLACE.baseWrites(),
          TrafficShape.MARKETPLACE.dailyAmplitude(),
          TrafficShape.MARKETPLACE.drift(),
          new TrafficShape.Bursts(0.2, 30, 600, 0.2, 10, 200),
          TrafficShape.MARKETPLACE.repricing());

  private record Run(TrafficShape shape, long seed) {}

  private CalibrationBenchmark() {}

  /** The arguments are {@code calibration} or {@code held-back}, and then seeds. */
  public static void main(String[] arguments) {
    printReport(
        arguments[0].equals("held-back")
            ? TrafficShape.HELD_BACK_SHAPES
            : Stream.concat(TrafficShape.DEVELOPMENT_SHAPES.stream(), Stream.of(FREQUENT_SALES))
                .toList(),
        Arrays.stream(arguments).skip(1).map(Long::valueOf).toList());
  }

  public static void printReport(List<TrafficShape> shapes, List<Long> seeds) {
    System.out.println(
        "shape\tseed\tnode\tgap_s\toverstatement\tbrier\tbrier_excess\tresult\tdeciles (stated/current)");
    shapes.stream()
        .flatMap(shape -> seeds.stream().map(seed -> new Run(shape, seed)))
        .toList()
        .parallelStream()
        .map(CalibrationBenchmark::evaluateRun)
        .forEachOrdered(System.out::print);
  }

  private static String evaluateRun(Run run) {
    Map<NodeState, List<CalibrationScore>> scores =
        new CutReplay(run.shape(), run.seed(), KEY_COUNT).runReplay();
    StringBuilder lines = new StringBuilder();
    scores.forEach(
        (state, gapScores) -> {
          for (int index = 0; index < gapScores.size(); index++) {
            lines.append(
                formatLine(run, state, CutReplay.GAPS_SECONDS.get(index), gapScores.get(index)));
          }
        });
    return lines.toString();
  }

  private static String formatLine(
      Run run, NodeState state, long gapSeconds, CalibrationScore score) {
    double overstatement = score.computeWorstOverstatement();
    double brierExcess = score.getBrierScore() - score.getReferenceBrierScore();
    return String.format(
        Locale.ROOT,
        "%s\t%d\t%s\t%d\t%.4f\t%.4f\t%.4f\t%s\t%s%n",
        run.shape().name(),
        run.seed(),
        state.name().toLowerCase(Locale.ROOT),
        gapSeconds,
        overstatement,
        score.getBrierScore(),
        brierExcess,
        overstatement <= MAX_OVERSTATEMENT && brierExcess <= MAX_BRIER_EXCESS ? "met" : "MISSED",
        IntStream.range(0, CalibrationScore.DECILE_COUNT)
            .mapToObj(score::computeDecile)
            .map(
                decile ->
                    String.format(
                        Locale.ROOT, "%.4f/%.4f", decile.statedConfidence(), decile.currentShare()))
            .collect(Collectors.joining(" ")));
  }
}

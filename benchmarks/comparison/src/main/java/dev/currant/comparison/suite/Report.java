package dev.currant.comparison.suite;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Collects each run's figure, and prints them side by side as a Markdown table. */
public final class Report {
  private record Series(String measure, String subject) {}

  private final Map<Series, List<Double>> figures = new LinkedHashMap<>();
  private final List<String> rows = new ArrayList<>();

  /** Records one run, and logs it with {@code details}. */
  void addFigure(String measure, String subject, double figure, Object details) {
    figures.computeIfAbsent(new Series(measure, subject), _ -> new ArrayList<>()).add(figure);
    System.err.printf("%s, %s: %s (%s)%n", measure, subject, formatFigure(figure), details);
  }

  /** Adds a row with one subject's runs. */
  void addRow(String measure, String subject) {
    rows.add(
        "| %s | %s %s | | | |"
            .formatted(measure, subject, formatFigures(getFigures(measure, subject))));
  }

  /** Adds a row with two subjects' runs and the ratio of their medians. */
  void addRow(String measure, String subject, String peer, String target) {
    List<Double> own = getFigures(measure, subject);
    List<Double> other = getFigures(measure, peer);
    rows.add(
        "| %s | %s %s | %s %s | %.2f | %s |"
            .formatted(
                measure,
                subject,
                formatFigures(own),
                peer,
                formatFigures(other),
                computeMedian(own) / computeMedian(other),
                target));
  }

  public String formatTable() {
    return "| measure | runs | against | ratio of medians | target |\n"
        + "| --- | --- | --- | --- | --- |\n"
        + String.join("\n", rows);
  }

  double getMedian(String measure, String subject) {
    return computeMedian(getFigures(measure, subject));
  }

  private List<Double> getFigures(String measure, String subject) {
    return figures.getOrDefault(new Series(measure, subject), List.of(Double.NaN));
  }

  private static double computeMedian(List<Double> values) {
    List<Double> sorted = values.stream().sorted().toList();
    return (sorted.get((sorted.size() - 1) / 2) + sorted.get(sorted.size() / 2)) / 2;
  }

  private static String formatFigures(List<Double> values) {
    return values.stream().map(Report::formatFigure).collect(Collectors.joining(", "));
  }

  private static String formatFigure(double value) {
    if (Double.isInfinite(value)) {
      return "failed";
    }
    return value >= 100_000
        ? "%.0fk".formatted(value / 1000)
        : value >= 1000 ? "%.1fk".formatted(value / 1000) : "%.1f".formatted(value);
  }
}

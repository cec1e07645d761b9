package dev.currant.bench.report;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Aligns rows of cells: the leading label columns to the left, the others to the right. */
public final class TextTable {
  private final List<List<String>> rows = new ArrayList<>();
  private final int labelColumnCount;

  public TextTable(int labelColumnCount, String... headings) {
    this.labelColumnCount = labelColumnCount;
    rows.add(List.of(headings));
  }

  /** Formats a measured value with about three significant digits. */
  public static String formatNumber(double value) {
    if (Double.isNaN(value)) {
      return "-";
    }
    if (Double.isInfinite(value)) {
      return "failed";
    }
    if (value != 0 && Math.abs(value) < 0.01) {
      return String.format(Locale.ROOT, "%.1e", value);
    }
    return String.format(
        Locale.ROOT,
        value == 0 || Math.abs(value) >= 100 ? "%,.0f" : Math.abs(value) >= 10 ? "%.1f" : "%.2f",
        value);
  }

  public static String formatPercent(long count, long totalCount) {
    return totalCount == 0 ? "-" : String.format(Locale.ROOT, "%.1f%%", 100.0 * count / totalCount);
  }

  /** Adds one cell per heading. Numbers are formatted. */
  public void addRow(Object... cells) {
    rows.add(Arrays.stream(cells).map(TextTable::formatCell).toList());
  }

  /** Prints the title and the table, or nothing if it has no rows. */
  public void printTable(PrintWriter output, String title) {
    if (rows.size() == 1) {
      return;
    }
    int[] widths =
        IntStream.range(0, rows.getFirst().size())
            .map(
                column ->
                    rows.stream().mapToInt(row -> row.get(column).length()).max().orElseThrow())
            .toArray();
    output.printf("%n%s%n", title);
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        String padding = " ".repeat(widths[column] - row.get(column).length());
        line.append("  ")
            .append(
                column < labelColumnCount ? row.get(column) + padding : padding + row.get(column));
      }
      output.println(line.toString().stripTrailing());
    }
  }

  private static String formatCell(Object cell) {
    return switch (cell) {
      case Double value -> formatNumber(value);
      case Number count -> String.format(Locale.ROOT, "%,d", count.longValue());
      default -> cell.toString();
    };
  }
}

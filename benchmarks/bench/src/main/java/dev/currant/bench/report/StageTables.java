package dev.currant.bench.report;

import dev.currant.bench.stages.StageReport;
import dev.currant.bench.stages.StageRow;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Prints a {@link StageReport}, without the groups and stages that are too small to matter. */
final class StageTables {
  private static final double MIN_SHARE = 0.03;
  private static final double MIN_STAGE_MILLIS = 0.0005;

  private StageTables() {}

  static void printTables(StageReport report, PrintWriter output) {
    printRows(report.clients(), "Stages of sampled reads in the clients (mean ms)", output);
    printRows(report.nodes(), "Stages of read commands in the nodes (mean ms)", output);
  }

  private static void printRows(List<StageRow> allRows, String title, PrintWriter output) {
    List<StageRow> rows = allRows.stream().filter(row -> row.share() >= MIN_SHARE).toList();
    List<String> stages =
        rows.stream()
            .flatMap(row -> row.millisByStage().keySet().stream())
            .distinct()
            .sorted(StageRow.STAGE_ORDER)
            .filter(
                stage -> rows.stream().anyMatch(row -> getMillis(row, stage) >= MIN_STAGE_MILLIS))
            .toList();
    TextTable table =
        new TextTable(
            3,
            Stream.concat(
                    Stream.of("client", "range", "group", "share", "reads", "total"),
                    stages.stream())
                .toArray(String[]::new));
    for (StageRow row : rows) {
      table.addRow(
          Stream.concat(
                  Stream.<Object>of(
                      row.client(),
                      row.range(),
                      row.group(),
                      Math.round(100 * row.share()) + "%",
                      row.readCount(),
                      formatMillis(row.totalMillis())),
                  stages.stream().map(stage -> formatMillis(getMillis(row, stage))))
              .toArray());
    }
    table.printTable(output, title);
  }

  private static double getMillis(StageRow row, String stage) {
    return row.millisByStage().getOrDefault(stage, 0.0);
  }

  private static String formatMillis(double millis) {
    return String.format(Locale.ROOT, "%.3f", millis);
  }
}

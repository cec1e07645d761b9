package dev.currant.cli;

import dev.currant.client.CurrantClient;
import dev.currant.transfer.CheckpointFile;
import dev.currant.transfer.Importer;
import dev.currant.transfer.ProgressDisplay;
import dev.currant.transfer.format.FileFormat;
import dev.currant.transfer.format.ReadOptions;
import dev.currant.transfer.format.RowReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "import",
    description =
        "Saves the rows of a CSV or JSON Lines file. After an interruption, run it again to resume.")
final class ImportCommand implements Callable<Integer> {
  static final String FORMAT_DESCRIPTION =
      "csv or jsonl. Default: jsonl for a name that ends in .jsonl, .ndjson or .json, else csv.";

  @Spec private CommandSpec command = CommandSpec.create();

  @Parameters(
      paramLabel = "FILE",
      description = "UTF-8 text with the fields key and value. - is standard input.")
  private Path file = Path.of("");

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Option(
      names = "--key-column",
      paramLabel = "NAME",
      description = "This field is the key, and the others become a JSON object.")
  private @Nullable String keyColumn;

  @Option(names = "--format", paramLabel = "FORMAT", description = FORMAT_DESCRIPTION)
  private @Nullable FileFormat format;

  @Option(names = "--trim", description = "Removes white space around unquoted CSV cells.")
  private boolean trim;

  @Mixin private LoadOptions load = new LoadOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (keyColumn != null && keyColumn.isBlank()) {
      throw new IllegalArgumentException("--key-column must not be blank");
    }
    file = StandardStreams.resolveInput(file);
    ProgressDisplay display = ConnectionOptions.createDisplay(command);
    FileFormat fileFormat = format == null ? FileFormat.inferFormat(file) : format;
    ReadOptions options = new ReadOptions(keyColumn, trim);
    long startNanos = System.nanoTime();
    Importer.Summary summary;
    try (InputStream input = display.openFile("importing", file);
        CurrantClient client = connection.connectClient()) {
      RowReader reader = fileFormat.createReader(input, options, display);
      CheckpointFile checkpoint =
          Files.isRegularFile(file)
              ? load.openCheckpoint(client, file, fileFormat + " " + options, display)
              : null;
      summary = load.loadRows(client, checkpoint, reader);
      if (checkpoint != null) {
        checkpoint.deleteCheckpoint();
      }
    }
    printSummary(summary, (System.nanoTime() - startNanos) / 1e9);
    if (summary.rowCount() == 0) {
      display.printMessage("warning: " + file + " has no valid row");
    }
    if (display.getBadRowCount() > 0) {
      throw new IllegalArgumentException(
          display.getBadRowCount() + " bad rows were not imported; their lines are listed above");
    }
    return ExitCode.OK;
  }

  private void printSummary(Importer.Summary summary, double elapsedSeconds) {
    PrintWriter output = command.commandLine().getOut();
    output.printf(
        Locale.ROOT,
        "imported %d rows in %.1f s (%.0f rows/s)%n",
        summary.rowCount(),
        elapsedSeconds,
        (summary.rowCount() - summary.resumedRowCount()) / elapsedSeconds);
    if (summary.resumedRowCount() > 0) {
      output.printf("%d of them were saved by the interrupted run%n", summary.resumedRowCount());
    }
    if (summary.supersededRowCount() > 0) {
      output.printf(
          "%d of them were not sent again, because their keys hold a later write%n",
          summary.supersededRowCount());
    }
  }
}

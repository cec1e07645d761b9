package dev.currant.cli;

import dev.currant.client.CurrantClient;
import dev.currant.transfer.CheckpointFile;
import dev.currant.transfer.Importer;
import dev.currant.transfer.ProgressDisplay;
import dev.currant.transfer.RepeatedKeyFinder;
import dev.currant.transfer.format.FileFormat;
import dev.currant.transfer.format.Quoting;
import dev.currant.transfer.format.ReadOptions;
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
        "Saves the rows of a CSV, JSON Lines or JSON array file. After an interruption, run it again to resume.")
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

  @Option(
      names = "--quoting",
      paramLabel = "STYLE",
      description =
          "How CSV cells are quoted: double (RFC 4180), backslash or none. Default: detected; an ambiguous line stops the import.")
  private @Nullable Quoting quoting;

  @Mixin private LoadOptions load = new LoadOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (keyColumn != null && keyColumn.isBlank()) {
      throw new IllegalArgumentException("--key-column must not be blank");
    }
    file = StandardStreams.resolveInput(file);
    ProgressDisplay display = ConnectionOptions.createDisplay(command);
    FileFormat fileFormat = format == null ? FileFormat.inferFormat(file) : format;
    ReadOptions options = new ReadOptions(keyColumn, trim, quoting);
    long startNanos = System.nanoTime();
    long startOffset = Files.isRegularFile(file) ? ProgressDisplay.getStartOffset(file) : 0;
    Importer.Summary summary;
    RepeatedKeyFinder.Report repeatedKeys;
    try (InputStream input = display.openFile("importing", file);
        CurrantClient client = connection.connectClient();
        RepeatedKeyFinder reader =
            new RepeatedKeyFinder(
                fileFormat.createReader(input, options, display), load.findDirectory())) {
      CheckpointFile checkpoint =
          Files.isRegularFile(file)
              ? load.openCheckpoint(
                  client, file, fileFormat + " " + options + " from " + startOffset, display)
              : null;
      summary = load.loadRows(client, checkpoint, reader);
      if (checkpoint != null) {
        checkpoint.deleteCheckpoint();
      }
      repeatedKeys = reader.findRepeatedKeys();
    }
    printSummary(summary, (System.nanoTime() - startNanos) / 1e9);
    if (repeatedKeys.keyCount() > 0) {
      display.printMessage(
          "warning: %d keys are repeated, and their last rows replaced %d earlier rows; for example %s"
              .formatted(
                  repeatedKeys.keyCount(),
                  repeatedKeys.replacedRowCount(),
                  String.join(", ", repeatedKeys.examples())));
    }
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

package dev.currant.cli;

import dev.currant.client.CurrantClient;
import dev.currant.transfer.ProgressDisplay;
import dev.currant.transfer.RepeatedKeyFinder;
import dev.currant.transfer.RowComparison;
import dev.currant.transfer.WriteMode;
import dev.currant.transfer.format.ReadOptions;
import dev.currant.transfer.format.RowReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "import",
    description =
        "Saves the rows of a CSV, JSON Lines or JSON array file with the fields key and value. After an interruption, run it again to resume.")
final class ImportCommand extends TextFileCommand {
  @Option(
      names = "--key-column",
      paramLabel = "NAME",
      description = "This field is the key, and the others become a JSON object.")
  private @Nullable String keyColumn;

  @Option(
      names = "--backfill",
      description =
          "For a migration beside live writes: a row loses to every earlier and later write or delete of its key.")
  private boolean backfill;

  @Option(
      names = "--compare-only",
      description = "Writes nothing; lists the rows that differ from the cluster's.")
  private boolean compareOnly;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ReadOptions options = createReadOptions(keyColumn, false);
    ProgressDisplay display = ConnectionOptions.createDisplay(command);
    return compareOnly ? compareRows(options, display) : importRows(options, display);
  }

  private int importRows(ReadOptions options, ProgressDisplay display)
      throws IOException, InterruptedException {
    LoadResult result;
    try (InputStream input = openInput("importing", display)) {
      RowReader rows = getFormat().createReader(input, options, display);
      result =
          loadRows(
              rows,
              backfill ? WriteMode.BACKFILL : WriteMode.REPLACE,
              getFormat() + " " + options,
              display);
    }
    printSummary("imported", result);
    RepeatedKeyFinder.Report repeatedKeys = result.repeatedKeys();
    if (repeatedKeys.keyCount() > 0) {
      display.printMessage(
          "warning: %d keys are repeated, and their last rows replaced %d earlier rows; for example %s"
              .formatted(
                  repeatedKeys.keyCount(),
                  repeatedKeys.replacedRowCount(),
                  String.join(", ", repeatedKeys.examples())));
    }
    return checkResult("imported", result, display);
  }

  private int compareRows(ReadOptions options, ProgressDisplay display)
      throws IOException, InterruptedException {
    PrintWriter output = command.commandLine().getOut();
    RowComparison comparison;
    try (InputStream input = openInput("comparing", display);
        CurrantClient client = connection.connectClient()) {
      comparison =
          RowComparison.compareRows(
              client,
              getFormat().createReader(input, options, display),
              load.findDirectory(),
              output);
    }
    output.printf("%d of %d rows differ%n", comparison.differenceCount(), comparison.rowCount());
    checkInput("compared", comparison.rowCount(), display);
    return comparison.differenceCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}

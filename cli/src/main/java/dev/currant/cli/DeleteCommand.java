package dev.currant.cli;

import dev.currant.transfer.LastKeyCheck;
import dev.currant.transfer.ProgressDisplay;
import dev.currant.transfer.WriteMode;
import dev.currant.transfer.format.FileFormat;
import dev.currant.transfer.format.KeyListReader;
import dev.currant.transfer.format.ReadOptions;
import dev.currant.transfer.format.RowReader;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "delete",
    description =
        "Deletes the keys in a file: one per line, or the field key of a CSV or JSON file. After an interruption, run it again to resume.")
final class DeleteCommand extends TextFileCommand {
  @Option(names = "--key-column", paramLabel = "NAME", description = "This field is the key.")
  private @Nullable String keyColumn;

  @Option(
      names = "--lines",
      description =
          "Each line is a key. That is the default without --format, --key-column or a name that ends like a CSV, TSV or JSON file's.")
  private boolean lines;

  @Override
  public Integer call() throws IOException, InterruptedException {
    boolean hasFields = format != null || keyColumn != null;
    if (lines && hasFields) {
      throw new IllegalArgumentException("--lines excludes --format and --key-column");
    }
    boolean isList =
        lines
            || !(hasFields
                || getFormat() == FileFormat.JSONL
                || file.toString().matches("(?is).*\\.[ct]sv"));
    ReadOptions options = createReadOptions(keyColumn, true);
    ProgressDisplay display = ConnectionOptions.createDisplay(command);
    display.setRowVerb("deleted");
    LoadResult result;
    try (InputStream input = openInput("deleting", display)) {
      RowReader rows =
          isList
              ? new KeyListReader(input, lines, trim, display)
              : getFormat().createReader(input, options, display);
      if (isList || getFormat() != FileFormat.JSONL) {
        rows = new LastKeyCheck(rows, this::isPipeInsideLine);
      }
      result =
          loadRows(
              rows, WriteMode.DELETE, (isList ? "lines" : getFormat()) + " " + options, display);
    }
    printSummary("deleted", result);
    return checkResult("deleted", result, display);
  }
}

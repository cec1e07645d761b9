package dev.currant.cli;

import dev.currant.client.CurrantClient;
import dev.currant.transfer.BackfillCheck;
import dev.currant.transfer.ImportJob;
import dev.currant.transfer.Importer;
import dev.currant.transfer.JobInput;
import dev.currant.transfer.JobMarker;
import dev.currant.transfer.LostJobCheck;
import dev.currant.transfer.MidLineInputStream;
import dev.currant.transfer.PeekingRowReader;
import dev.currant.transfer.ProgressDisplay;
import dev.currant.transfer.RepeatedKeyFinder;
import dev.currant.transfer.TransferRuntime;
import dev.currant.transfer.WriteMode;
import dev.currant.transfer.format.FileFormat;
import dev.currant.transfer.format.Quoting;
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
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** A command that applies each row of a text file to the cluster. */
abstract class TextFileCommand implements Callable<Integer> {
  static final String FORMAT_DESCRIPTION =
      "csv or jsonl. Default: jsonl for a name that ends in .jsonl, .ndjson or .json, else csv.";

  @Spec CommandSpec command = CommandSpec.create();

  @Parameters(paramLabel = "FILE", description = "UTF-8 text. - is standard input.")
  Path file = Path.of("");

  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Option(names = "--format", paramLabel = "FORMAT", description = FORMAT_DESCRIPTION)
  @Nullable FileFormat format;

  @Option(names = "--trim", description = "Removes white space around unquoted CSV cells.")
  boolean trim;

  @Option(
      names = "--quoting",
      paramLabel = "STYLE",
      description =
          "How CSV cells are quoted: double (RFC 4180), backslash or none. Default: detected; an ambiguous line stops the run.")
  private @Nullable Quoting quoting;

  @Option(
      names = "--ignore-lost-jobs",
      description =
          "After all shards were erased or recovered by force, records that no earlier interrupted run is left to repeat. Later runs then need no option.")
  private boolean ignoresLostJobs;

  @Mixin LoadOptions load = new LoadOptions();

  private long startOffset;
  private @Nullable MidLineInputStream pipe;

  record LoadResult(
      Importer.Summary summary,
      long undecidedRowCount,
      RepeatedKeyFinder.Report repeatedKeys,
      double elapsedSeconds) {}

  FileFormat getFormat() {
    return format == null ? FileFormat.inferFormat(file) : format;
  }

  ReadOptions createReadOptions(@Nullable String keyColumn, boolean keysOnly) {
    if (keyColumn != null && keyColumn.isBlank()) {
      throw new IllegalArgumentException("--key-column must not be blank");
    }
    return new ReadOptions(keyColumn, trim, quoting, keysOnly);
  }

  /** {@code interpretation} describes the options that turn the file into {@code rows}. */
  LoadResult loadRows(
      RowReader rows, WriteMode mode, String interpretation, ProgressDisplay display)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Path input = StandardStreams.resolveInput(file);
    try (CurrantClient client = connection.connectClient();
        RepeatedKeyFinder reader = new RepeatedKeyFinder(rows, load.findDirectory());
        BackfillCheck backfillCheck =
            mode == WriteMode.BACKFILL ? new BackfillCheck(reader, load.findDirectory()) : null) {
      if (backfillCheck != null) {
        load.checkClusterForBackfill(client, connection.fetchFeatureLevel());
      }
      PeekingRowReader peekingReader =
          new PeekingRowReader(backfillCheck == null ? reader : backfillCheck);
      JobInput jobInput =
          JobInput.describeInput(
              input,
              peekingReader.getFirstKey(),
              mode + " " + interpretation + " from " + startOffset);
      ImportJob job = load.openJob(client, connection.getUserName(), jobInput);
      JobMarker marker =
          new JobMarker(load.findDirectory(), client, connection.getUserName(), jobInput);
      marker.checkJob(job);
      LostJobCheck lostJobCheck =
          new LostJobCheck(client, TransferRuntime.SYSTEM, connection.getUserName());
      if (ignoresLostJobs) {
        lostJobCheck.ignoreLosses();
      } else {
        lostJobCheck.checkJob(job);
      }
      boolean hasMarker = marker.tryWriteMarker(job);
      Importer.Summary summary = load.loadRows(client, mode, job, peekingReader, display);
      long undecidedRowCount =
          backfillCheck == null
              ? summary.undecidedRowCount()
              : checkBackfill(client, backfillCheck, summary, display);
      RepeatedKeyFinder.Report repeatedKeys = reader.findRepeatedKeys();
      // The producer may have died inside the last row. A rerun must then resume.
      boolean mayBeTruncated = isPipeInsideLine() && display.getBadRowCount() > 0;
      if (!mayBeTruncated) {
        if (hasMarker) {
          marker.deleteMarker();
        }
        LoadOptions.finishJob(job, display);
      }
      return new LoadResult(
          summary, undecidedRowCount, repeatedKeys, (System.nanoTime() - startNanos) / 1e9);
    }
  }

  boolean isPipeInsideLine() {
    return pipe != null && pipe.isInsideLine();
  }

  private long checkBackfill(
      CurrantClient client, BackfillCheck check, Importer.Summary summary, ProgressDisplay display)
      throws IOException, InterruptedException {
    try {
      return check.reportLostRows(
          client,
          TransferRuntime.SYSTEM,
          summary.startBounds(),
          LoadOptions.createKeyPrinter(display));
    } catch (IOException exception) {
      throw load.addResumeAdvice(exception);
    }
  }

  InputStream openInput(String taskName, ProgressDisplay display) throws IOException {
    Path input = StandardStreams.resolveInput(file);
    if (!Files.isRegularFile(input)) {
      pipe = new MidLineInputStream(display.openFile(taskName, input));
      return pipe;
    }
    startOffset = ProgressDisplay.getStartOffset(input);
    return display.openFile(taskName, input);
  }

  /** {@code verb} is a past participle. */
  void printSummary(String verb, LoadResult result) {
    Importer.Summary summary = result.summary();
    PrintWriter output = command.commandLine().getOut();
    output.printf(
        Locale.ROOT,
        "%s %d rows in %.1f s (%.0f rows/s)%n",
        verb,
        summary.rowCount(),
        result.elapsedSeconds(),
        (summary.rowCount() - summary.resumedRowCount()) / result.elapsedSeconds());
    if (summary.resumedRowCount() > 0) {
      output.printf("%d of them were saved by the interrupted run%n", summary.resumedRowCount());
    }
    if (summary.supersededRowCount() > 0) {
      output.printf(
          "%d of them were not sent again, because their keys hold a later write%n",
          summary.supersededRowCount());
    }
    if (summary.skippedRowCount() > 0) {
      output.printf(
          "%d of them were left out by --purged-keys=skip; --compare-only lists their keys as missing%n",
          summary.skippedRowCount());
    }
  }

  /** Returns the exit code of a finished run. Throws if its input had bad rows. */
  int checkResult(String verb, LoadResult result, ProgressDisplay display) {
    if (result.undecidedRowCount() > 0) {
      display.printMessage(
          "currant: %d rows may not have been %s; this run or an interrupted one has listed their keys. Check and repair those keys. Do not run the command again for them: all other rows are done"
              .formatted(result.undecidedRowCount(), verb));
    }
    checkInput(verb, result.summary().rowCount(), display);
    return result.undecidedRowCount() > 0 ? LoadOptions.UNDECIDED_ROWS_EXIT_CODE : ExitCode.OK;
  }

  /** Warns of a file without rows, and throws if it had bad ones. */
  void checkInput(String verb, long rowCount, ProgressDisplay display) {
    if (rowCount == 0) {
      display.printMessage("warning: " + file + " has no valid row");
    }
    if (display.getBadRowCount() > 0) {
      throw new IllegalArgumentException(
          display.getBadRowCount()
              + " bad rows were not "
              + verb
              + "; their lines are listed above");
    }
  }
}

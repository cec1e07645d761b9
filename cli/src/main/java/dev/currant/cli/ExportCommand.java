package dev.currant.cli;

import dev.currant.client.CurrantClient;
import dev.currant.transfer.Exporter;
import dev.currant.transfer.format.FileFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "export", description = "Writes every key and value to a CSV or JSON Lines file.")
final class ExportCommand implements Callable<Integer> {
  @Spec private CommandSpec command = CommandSpec.create();

  @Parameters(
      paramLabel = "FILE",
      description = "Created or replaced once the export is complete. - is standard output.")
  private Path file = Path.of("");

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Option(names = "--format", paramLabel = "FORMAT", description = ImportCommand.FORMAT_DESCRIPTION)
  private @Nullable FileFormat format;

  @Override
  public Integer call() throws IOException, InterruptedException {
    FileFormat fileFormat = format == null ? FileFormat.inferFormat(file) : format;
    return exportRows(command, connection, file, fileFormat::createWriter);
  }

  static int exportRows(
      CommandSpec command,
      ConnectionOptions connection,
      Path fileArgument,
      Exporter.WriterFactory factory)
      throws IOException, InterruptedException {
    Path file = StandardStreams.resolveOutput(fileArgument);
    try (CurrantClient client = connection.connectClient()) {
      long rowCount =
          Exporter.exportRows(client, file, factory, ConnectionOptions.createDisplay(command));
      // A pipe may be standard output, which must carry only the rows.
      (Exporter.isStream(file) ? command.commandLine().getErr() : command.commandLine().getOut())
          .printf("wrote %d rows to %s%n", rowCount, file);
    }
    return ExitCode.OK;
  }
}

package dev.currant.cli;

import dev.currant.client.CurrantException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/**
 * The entry point of {@code ./currant}. A command reports an expected failure by throwing an {@link
 * IOException}, {@link UncheckedIOException}, {@link IllegalArgumentException}, {@link
 * IllegalStateException} or {@link CurrantException}, which prints as its message. Any other
 * exception is a bug and prints with its stack trace.
 */
@Command(
    name = "currant",
    description = "A leaderless key-value store that serves reads at a stated confidence.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    usageHelpAutoWidth = true,
    versionProvider = Main.VersionProvider.class,
    subcommands = {
      // One class per line.
      ServerCommand.class,
      ClusterCommand.class,
      ImportCommand.class,
      ExportCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      DemoCommand.class,
      BenchCommand.class,
      SimulateCommand.class,
      SimulateTrafficCommand.class,
      CommandLine.HelpCommand.class,
    })
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    CommandLine commandLine = new CommandLine(new Main());
    commandLine
        .getCommandSpec()
        .usageMessage()
        .footer(
            "%nIn a source checkout, './currant test' runs every test and the linters, and%n'./currant dist' builds the distribution archive.");
    return commandLine
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler((error, arguments) -> reportUsageError(error))
        .setExecutionExceptionHandler(Main::reportFailure);
  }

  private static int reportUsageError(ParameterException error) {
    CommandLine command = error.getCommandLine();
    command
        .getErr()
        .printf(
            "currant: %s (see '%s --help')%n",
            error.getMessage(), command.getCommandSpec().qualifiedName());
    return ExitCode.USAGE;
  }

  private static int reportFailure(Exception error, CommandLine command, ParseResult unused)
      throws Exception {
    Throwable cause = error instanceof UncheckedIOException wrapper ? wrapper.getCause() : error;
    if (!(cause instanceof IOException
        || cause instanceof IllegalArgumentException
        || cause instanceof IllegalStateException
        || cause instanceof CurrantException)) {
      throw error;
    }
    // The message of a FileSystemException is often the path alone; its class names the cause.
    String message =
        cause instanceof FileSystemException || cause.getMessage() == null
            ? cause.getClass().getSimpleName() + ": " + cause.getMessage()
            : cause.getMessage();
    command.getErr().println("currant: " + message);
    return cause instanceof IllegalArgumentException ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = Main.class.getPackage().getImplementationVersion();
      return new String[] {"currant " + Objects.requireNonNullElse(version, "(unpackaged)")};
    }
  }
}

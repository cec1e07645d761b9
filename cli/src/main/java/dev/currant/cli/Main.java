package dev.currant.cli;

import dev.currant.client.CurrantException;
import dev.currant.server.config.BuildVersion;
import dev.currant.transfer.DescriptorOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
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
      DeleteCommand.class,
      ExportCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      DemoCommand.class,
      BenchCommand.class,
      CheckNetworkCommand.class,
      SimulateCommand.class,
      SimulateTrafficCommand.class,
      CommandLine.HelpCommand.class,
    })
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    NameResolution.configureAddressCache();
    CommandLine commandLine = createCommandLine();
    int descriptor = DescriptorOutputStream.STANDARD_OUTPUT;
    if (descriptor != 1) {
      commandLine.setOut(
          new PrintWriter(new DescriptorOutputStream(descriptor), true, System.out.charset()));
    }
    System.exit(commandLine.execute(arguments));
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
    if (!command.getSubcommands().isEmpty()) {
      command
          .getErr()
          .println("The commands are: " + String.join(", ", command.getSubcommands().keySet()));
    }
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
    command.getErr().println("currant: " + describeFailure(cause));
    return cause instanceof IllegalArgumentException ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }

  /** The message of a {@link FileSystemException} without a reason is the path alone. */
  private static String describeFailure(Throwable cause) {
    return switch (cause) {
      case NoSuchFileException _ -> cause.getMessage() + ": No such file or directory";
      case AccessDeniedException _ -> cause.getMessage() + ": Permission denied";
      case FileSystemException error when error.getReason() == null -> cause.toString();
      default -> Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    };
  }

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"currant " + BuildVersion.getVersion()};
    }
  }
}

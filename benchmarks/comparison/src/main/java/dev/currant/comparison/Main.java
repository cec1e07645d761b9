package dev.currant.comparison;

import java.util.Locale;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code benchmarks/comparison/run}. */
@Command(
    name = "run",
    description = "Measures Currant beside Valkey, Cassandra and Lettuce.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      CompareCommand.class,
      CacheHitsCommand.class,
      RespDriverCommand.class,
      ClientCostCommand.class,
      CpuTimeCommand.class,
      FailoverCommand.class,
      FleetCommand.class,
      WriteOverloadCommand.class
    })
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    Locale.setDefault(Locale.ROOT);
    System.exit(
        new CommandLine(new Main())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExecutionExceptionHandler(
                (exception, _, _) -> {
                  if (!(exception instanceof IllegalArgumentException)) {
                    throw exception;
                  }
                  System.err.println(exception.getMessage());
                  return CommandLine.ExitCode.USAGE;
                })
            .execute(arguments));
  }
}

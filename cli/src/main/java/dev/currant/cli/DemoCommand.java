package dev.currant.cli;

import dev.currant.bench.demo.Demo;
import dev.currant.bench.scenario.Scenario;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code currant demo}. */
@Command(
    name = "demo",
    description = "Compare ways to read through a flash sale, a frozen replica and a cut.")
final class DemoCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec command;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first of the cluster's 1,000 ports. Default: ${DEFAULT-VALUE}.")
  private int basePort = Scenario.DEFAULT_BASE_PORT;

  @Override
  public Integer call() throws IOException, InterruptedException {
    return Demo.runDemo(basePort, Objects.requireNonNull(command).commandLine().getOut()) ? 0 : 1;
  }
}

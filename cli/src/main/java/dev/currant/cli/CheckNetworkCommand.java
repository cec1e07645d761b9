package dev.currant.cli;

import dev.currant.bench.measure.StealMeter;
import dev.currant.bench.network.NetworkCheck;
import dev.currant.bench.network.Responder;
import dev.currant.bench.report.TextTable;
import dev.currant.bench.runtime.Timeline;
import dev.currant.server.config.Address;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code currant check-network}. */
@Command(
    name = "check-network",
    description =
        "Measure read latency without the store, and exit with 1 if this machine has too much steal time.")
final class CheckNetworkCommand implements Callable<Integer> {
  private static final double MAX_STEAL_SHARE = 0.1;
  private static final double WARM_UP_SECONDS = 2;

  @Spec private @Nullable CommandSpec command;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "On a node's machine: be a responder. The port has no authentication.")
  private @Nullable String listenAddress;

  @Option(
      names = "--responders",
      paramLabel = "HOST:PORT",
      split = ",",
      description = "On a client's machine: its region's responders, in the order of the nodes.")
  private List<String> responders = List.of();

  @Option(
      names = "--duration-s",
      paramLabel = "S",
      description = "How long to measure (default 10), or to respond (default 60).")
  private @Nullable Double durationSeconds;

  @Option(
      names = "--shards",
      paramLabel = "S",
      description = "The number of shards. Default: one for each responder.")
  private @Nullable Integer shardCount;

  @Option(
      names = "--reads-per-s",
      paramLabel = "R",
      description = "This client's item reads. Default: 40000.")
  private double readsPerSecond = 40_000;

  @Option(
      names = "--hit-percent",
      paramLabel = "H",
      description = "The items that a near cache would answer. Default: 0.")
  private double hitPercent;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if ((listenAddress == null) == responders.isEmpty()) {
      throw new IllegalArgumentException("give either --listen or --responders");
    }
    double seconds =
        Objects.requireNonNullElse(durationSeconds, listenAddress == null ? 10.0 : 60.0);
    OptionRanges.checkRange("--duration-s", seconds, 1, 86_400);
    OptionRanges.checkRange("--reads-per-s", readsPerSecond, 1, 1_000_000);
    OptionRanges.checkRange("--hit-percent", hitPercent, 0, 100);
    PrintWriter output = Objects.requireNonNull(command).commandLine().getOut();
    StealMeter steal = new StealMeter();
    if (listenAddress == null) {
      measureLatency(seconds, output);
    } else {
      try (var _ = new Responder(resolveAddress(listenAddress))) {
        Timeline.sleepSeconds(seconds);
      }
    }
    double stealCores = steal.computeStealCores();
    double maxStealCores = MAX_STEAL_SHARE * Runtime.getRuntime().availableProcessors();
    boolean isRejected = stealCores > maxStealCores;
    output
        .printf(
            Locale.ROOT,
            "%n%s: steal time %.3f cores, limit %.3f%n",
            isRejected ? "REJECTED" : "ACCEPTED",
            stealCores,
            maxStealCores)
        .flush();
    return isRejected ? 1 : 0;
  }

  private void measureLatency(double seconds, PrintWriter output) throws IOException {
    var plan =
        new NetworkCheck.Plan(
            responders.stream().map(CheckNetworkCommand::resolveAddress).toList(),
            Objects.requireNonNullElse(shardCount, responders.size()),
            readsPerSecond,
            hitPercent / 100,
            WARM_UP_SECONDS,
            seconds);
    NetworkCheck.Result result = NetworkCheck.runCheck(plan, new SplittableRandom());
    TextTable table = new TextTable(1, "measure", "count", "p50", "p99", "p99.9");
    addRow(table, "requests, from the scheduled send", result.requestMicros());
    for (int index = 0; index < responders.size(); index++) {
      addRow(table, "round trips to " + responders.get(index), result.roundTripMicros().get(index));
    }
    table.printTable(output, "Latency (ms)");
  }

  private static void addRow(TextTable table, String label, Histogram micros) {
    table.addRow(
        label,
        micros.getTotalCount(),
        micros.getValueAtPercentile(50) / 1000.0,
        micros.getValueAtPercentile(99) / 1000.0,
        micros.getValueAtPercentile(99.9) / 1000.0);
  }

  private static InetSocketAddress resolveAddress(String text) {
    Address address = Address.parseAddress(text);
    return new InetSocketAddress(address.host(), address.port());
  }
}

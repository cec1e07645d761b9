package dev.currant.comparison;

import dev.currant.bench.mix.KeyDistribution;
import dev.currant.comparison.resp.RespCommand;
import dev.currant.comparison.resp.RespDriver;
import dev.currant.comparison.resp.RespWorkload;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "resp", description = "Drives a RESP server that is already running on loopback.")
final class RespDriverCommand implements Callable<Integer> {
  @Mixin private DatasetOptions datasetOptions = new DatasetOptions();

  @Parameters(paramLabel = "COMMAND", description = "Each gets one run: ${COMPLETION-CANDIDATES}.")
  private List<RespCommand> commands = List.of();

  @Option(names = "--port", description = "The server's port.")
  private int port = 7400;

  @Option(names = "--load", description = "First stores every key.")
  private boolean loadsKeys;

  @Option(names = "--read-all", description = "First reads every key, to fill the cache.")
  private boolean readsAllKeys;

  @Option(names = "--page-size", description = "The keys of one MGET or CMGET.")
  private int pageSize = 20;

  @Option(names = "--pipeline", description = "The commands that a connection sends at once.")
  private int pipelineDepth = 1;

  @Option(names = "--connections", description = "The number of connections.")
  private int connectionCount = 50;

  @Option(names = "--threads", description = "The driver's threads.")
  private int threadCount = Math.min(6, Runtime.getRuntime().availableProcessors());

  @Option(names = "--distribution", description = "One of ${COMPLETION-CANDIDATES}.")
  private KeyDistribution distribution = KeyDistribution.UNIFORM;

  @Option(names = "--options", split = " ", description = "More arguments of CGET and CMGET.")
  private List<String> options = List.of();

  @Option(names = "--warm-up-s", description = "Untimed seconds before each run.")
  private int warmUpSeconds = 2;

  @Mixin private MeasurementOptions measurement = new MeasurementOptions(5);

  @Override
  public Integer call() throws IOException, InterruptedException {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    RespDriver driver =
        new RespDriver(
            address, measurement.requireProcesses(), datasetOptions.createDataset(), threadCount);
    if (loadsKeys) {
      System.out.println("load: " + driver.loadDataset());
    }
    if (readsAllKeys) {
      System.out.println("read all: " + driver.readDataset());
    }
    for (RespCommand command : commands) {
      RespWorkload workload =
          new RespWorkload(command, pageSize, pipelineDepth, connectionCount, options);
      driver.measureWorkload(workload, distribution, Duration.ofSeconds(warmUpSeconds));
      Duration duration = measurement.getDuration();
      System.out.println(
          workload + ": " + driver.measureWorkload(workload, distribution, duration));
    }
    return 0;
  }
}

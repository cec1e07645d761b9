package dev.currant.comparison;

import dev.currant.bench.mix.OpenLoop;
import dev.currant.comparison.mix.LettuceStoreClient;
import dev.currant.comparison.mix.RequestTracker;
import dev.currant.comparison.mix.StoreClient;
import dev.currant.comparison.resp.TaggedWriter;
import dev.currant.comparison.workload.Dataset;
import dev.currant.comparison.workload.Measurement;
import dev.currant.comparison.workload.Parallel;
import dev.currant.comparison.workload.Stopwatch;
import dev.currant.comparison.workload.ThreadTimes;
import dev.currant.server.config.Address;
import dev.currant.server.resp.ReplyDecoder;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "write-overload",
    description = "Overloads one node with tagged writes, beside light traffic on every node.")
final class WriteOverloadCommand implements Callable<Integer> {
  private static final int PROBES_PER_SECOND = 200;
  private static final Dataset PROBE_DATASET = new Dataset(64, 100, 100);

  /** Light traffic in open loop, which the overload should not disturb. */
  private record Probe(String name, Supplier<CompletionStage<?>> request) {}

  @Parameters(arity = "1..*", paramLabel = "HOST:PORT", description = "The first gets the load.")
  private List<String> addresses = List.of();

  @Option(names = "--in-flight", split = ",", description = "The writes in flight, for each step.")
  private List<Integer> inFlightCounts = List.of(8_000, 8_000, 16_000, 64_000, 160_000, 16_000);

  @Option(names = "--connections", description = "The connections that share them.")
  private int connectionCount = 16;

  @Option(names = "--batches", description = "A connection waits for all replies, then sends.")
  private boolean sendsBatches;

  @Option(names = "--value-bytes", description = "The size of the values.")
  private int valueBytes = 100;

  @Option(names = "--loaded-nodes", description = "Spreads the connections over this many nodes.")
  private int loadedNodeCount = 1;

  @Mixin private MeasurementOptions measurement = new MeasurementOptions(10);

  @Override
  public Integer call() throws InterruptedException {
    List<StoreClient> clients = new ArrayList<>();
    try (EventLoopGroup eventLoops =
        new MultiThreadIoEventLoopGroup(4, NioIoHandler.newFactory())) {
      List<Probe> probes = new ArrayList<>();
      for (String address : addresses) {
        StoreClient reader = new LettuceStoreClient(address, PROBE_DATASET);
        StoreClient writer = new LettuceStoreClient(address, PROBE_DATASET);
        clients.addAll(List.of(reader, writer));
        int writtenKeyIndex = clients.size();
        writer.writeItem(0).toCompletableFuture().join();
        probes.add(new Probe("GET at " + address, () -> reader.readItem(0)));
        probes.add(new Probe("SET at " + address, () -> writer.writeItem(writtenKeyIndex)));
      }
      for (int inFlightCount : inFlightCounts) {
        runStep(eventLoops, probes, inFlightCount);
      }
    } finally {
      clients.forEach(StoreClient::close);
    }
    return 0;
  }

  private void runStep(EventLoopGroup eventLoops, List<Probe> probes, int inFlightCount)
      throws InterruptedException {
    List<ThreadTimes> threadTimes =
        measurement.findProcesses().stream().map(ThreadTimes::new).toList();
    Map<String, Histogram> microsByOutcome = new ConcurrentSkipListMap<>();
    ObjLongConsumer<String> latencyRecorder =
        (outcome, nanos) ->
            microsByOutcome
                .computeIfAbsent(outcome, _ -> new ConcurrentHistogram(2))
                .recordValue(nanos / 1000);
    int windowSize = inFlightCount / connectionCount;
    long startNanos = System.nanoTime();
    long endNanos = startNanos + measurement.getDuration().toNanos();
    TaggedWriter.Load load =
        new TaggedWriter.Load(windowSize, sendsBatches ? windowSize : 1, valueBytes, endNanos);
    List<Channel> channels = new ArrayList<>();
    for (int index = 0; index < connectionCount; index++) {
      Address address = Address.parseAddress(addresses.get(index % loadedNodeCount));
      channels.add(connectWriter(eventLoops, address, new TaggedWriter(load, latencyRecorder)));
    }
    Map<String, Measurement> resultByProbe = new ConcurrentSkipListMap<>();
    Parallel.runTasks(probes, probe -> resultByProbe.put(probe.name, runProbe(probe)));
    for (Channel channel : channels) {
      channel.closeFuture().sync();
    }
    double seconds = (System.nanoTime() - startNanos) / 1e9;

    System.out.printf("%,d in flight%n", inFlightCount);
    microsByOutcome.forEach(
        (outcome, micros) ->
            printResult(outcome, new Measurement(micros.getTotalCount(), 0, seconds, 0, micros)));
    resultByProbe.forEach(WriteOverloadCommand::printResult);
    threadTimes.forEach(times -> System.out.println("  " + times.formatBusiestThreads(6)));
  }

  private Measurement runProbe(Probe probe) throws InterruptedException {
    RequestTracker tracker = new RequestTracker(10 * PROBES_PER_SECOND);
    Stopwatch stopwatch = new Stopwatch(List.of());
    OpenLoop.runSource(
        PROBES_PER_SECOND,
        measurement.getDuration(),
        dueNanos -> tracker.sendOrFail(dueNanos, 1, probe.request));
    return tracker.finishRun(stopwatch);
  }

  private static Channel connectWriter(
      EventLoopGroup eventLoops, Address address, TaggedWriter writer) throws InterruptedException {
    return new Bootstrap()
        .group(eventLoops)
        .channel(NioSocketChannel.class)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                channel.pipeline().addLast(new ReplyDecoder(), writer);
              }
            })
        .connect(address.host(), address.port())
        .sync()
        .channel();
  }

  private static void printResult(String label, Measurement result) {
    System.out.printf(
        "  %-24s %,10d %,9.0f/s  p50 %7.1f ms  p99 %7.1f ms%s%n",
        label,
        result.itemCount(),
        result.getItemsPerSecond(),
        result.getLatencyMillis(50),
        result.getLatencyMillis(99),
        result.errorCount() == 0 ? "" : "  " + result.errorCount() + " failed");
  }
}

package dev.currant.cli;

import dev.currant.cluster.link.CongestionControl;
import dev.currant.cluster.link.LinkSettings;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The link impairments that {@code cluster start} and {@code cluster link} share. */
final class LinkOptions {
  @Option(
      names = "--jitter-ms",
      paramLabel = "J",
      description = "A random addition of up to J ms to each round trip.")
  private @Nullable Double jitterMs;

  @Option(
      names = "--loss-percent",
      paramLabel = "L",
      description = "The share of datagrams and TCP segments lost in each direction.")
  private @Nullable Double lossPercent;

  @Option(
      names = "--loss-burst-packets",
      paramLabel = "N",
      description = "The mean number of consecutive packets lost together; 1 is independent loss.")
  private @Nullable Double lossBurstPackets;

  @Option(
      names = "--bandwidth-mbit",
      paramLabel = "B",
      description = "The capacity of each direction in Mbit/s; 0 is unlimited.")
  private @Nullable Double bandwidthMbit;

  @Option(
      names = "--congestion-control",
      paramLabel = "bbr|cubic",
      description = "The modelled TCP. With cubic, loss also limits throughput. Initially bbr.")
  private @Nullable CongestionControl congestionControl;

  /** Returns {@code link} with the values of the options that were given. */
  LinkSettings applyOptions(LinkSettings link) {
    return link.withJitterMs(Objects.requireNonNullElse(jitterMs, link.jitterMs()))
        .withLossPercent(Objects.requireNonNullElse(lossPercent, link.lossPercent()))
        .withLossBurstPackets(Objects.requireNonNullElse(lossBurstPackets, link.lossBurstPackets()))
        .withBandwidthMbit(Objects.requireNonNullElse(bandwidthMbit, link.bandwidthMbit()))
        .withCongestionControl(
            Objects.requireNonNullElse(congestionControl, link.congestionControl()));
  }
}

package dev.currant.cli;

import dev.currant.cluster.LocalCluster;
import dev.currant.cluster.link.LinkSettings;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "link",
    description = "Changes the link between two regions, at once. Omitted values stay as they are.")
final class ClusterLinkCommand implements Callable<Integer> {
  @Spec private CommandSpec command = CommandSpec.create();

  @Parameters(index = "0", paramLabel = "X", description = "A region, such as a.")
  private String regionX = "";

  @Parameters(index = "1", paramLabel = "Y", description = "Another region.")
  private String regionY = "";

  @Mixin private ClusterCommand.DirectoryOption directory = new ClusterCommand.DirectoryOption();

  @Option(names = "--rtt-ms", paramLabel = "R", description = "Each direction adds half of R.")
  private @Nullable Double rttMs;

  @Mixin private LinkOptions linkOptions = new LinkOptions();

  @Option(names = "--cut", description = "Drops datagrams and stalls TCP streams, silently.")
  private boolean shouldCut;

  @Option(names = "--restore", description = "Ends a cut and resets the link to its start values.")
  private boolean shouldRestore;

  @Option(names = "--one-way", description = "Changes only the traffic from X to Y.")
  private boolean isOneWay;

  @Override
  public Integer call() throws IOException {
    if (shouldCut && shouldRestore) {
      throw new IllegalArgumentException("--cut and --restore exclude each other");
    }
    LocalCluster cluster = directory.attachCluster();
    LinkSettings startSettings = cluster.getStartSettings(regionX, regionY);
    UnaryOperator<LinkSettings> change = link -> applyOptions(shouldRestore ? startSettings : link);
    if (isOneWay) {
      cluster.setOneWayLink(regionX, regionY, change);
    } else {
      cluster.setLink(regionX, regionY, change);
    }
    StatusTables.printLinks(cluster.getLinks(), command.commandLine().getOut());
    return ExitCode.OK;
  }

  private LinkSettings applyOptions(LinkSettings link) {
    return linkOptions
        .applyOptions(rttMs == null ? link : link.withRttMs(rttMs))
        .withCut(shouldCut || link.cut());
  }
}

package dev.currant.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.currant.cluster.LocalCluster;
import dev.currant.cluster.deployment.DeployedShardHosts;
import dev.currant.cluster.reshard.ReshardTarget;
import dev.currant.cluster.reshard.Resharder;
import dev.currant.protocol.Slots;
import dev.currant.server.config.Topology;
import dev.currant.server.config.TopologyFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "reshard",
    description =
        "Adds or removes shards while the cluster runs, and returns when the slots have moved. After an interruption, the same command resumes.")
final class ClusterReshardCommand implements Callable<Integer> {
  @Spec private CommandSpec command = CommandSpec.create();

  @Option(
      names = "--shards",
      paramLabel = "S",
      description =
          "The new number of shards. All slots are spread evenly, except those that this command isolates.")
  private @Nullable Integer shardCount;

  @Option(
      names = "--isolate-slot",
      split = ",",
      paramLabel = "SLOT",
      description =
          "Gives a slot a shard of its own. Without --shards, adds that shard and moves no other slot.")
  private List<Integer> isolatedSlots = new ArrayList<>();

  @Option(names = "--isolate-key", paramLabel = "KEY", description = "Isolates the key's slot.")
  private List<String> isolatedKeys = new ArrayList<>();

  @Option(
      names = "--region",
      paramLabel = "NAME=HOST[:PORT],...",
      description =
          "With --topology, a region's hosts for the added shards, as in 'cluster configure'. They get as many read replicas as shard 0 has.")
  private List<String> regions = new ArrayList<>();

  @Option(
      names = "--force",
      description = "Removes shards even if Java clients of the first release still use them.")
  private boolean force;

  @Mixin private ClusterSelection selection = new ClusterSelection();
  @Mixin private CredentialOptions credentialOptions = new CredentialOptions();

  @Override
  public Integer call() throws IOException {
    List<Integer> slots = new ArrayList<>(isolatedSlots);
    isolatedKeys.forEach(key -> slots.add(Slots.computeSlot(key.getBytes(UTF_8))));
    ReshardTarget target =
        new ReshardTarget(
            shardCount == null ? OptionalInt.empty() : OptionalInt.of(shardCount), slots);
    StatusTables.printShards(reshardCluster(target), command.commandLine().getOut());
    return ExitCode.OK;
  }

  private Topology reshardCluster(ReshardTarget target) throws IOException {
    Path path = selection.getPath();
    Consumer<String> reporter = command.commandLine().getErr()::println;
    if (!selection.isLocal()) {
      return new Resharder(
              TopologyFile.readTopology(path),
              new DeployedShardHosts(path, ClusterConfigureCommand.parseRegions(regions)),
              credentialOptions.findAdminCredentials(path),
              reporter)
          .reshardCluster(target, force);
    }
    if (!regions.isEmpty()) {
      throw new IllegalArgumentException("give --region with --topology, and not with --dir");
    }
    return LocalCluster.attachCluster(path).reshardCluster(target, force, reporter);
  }
}

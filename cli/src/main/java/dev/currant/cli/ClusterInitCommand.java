package dev.currant.cli;

import dev.currant.cluster.LocalCluster;
import dev.currant.cluster.init.ClusterInitializer;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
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
    name = "init",
    description =
        "Creates a new cluster once its nodes listen, and returns when they serve. Repeating it is safe.")
final class ClusterInitCommand implements Callable<Integer> {
  @Spec private CommandSpec command = CommandSpec.create();

  @Option(names = "--shard", paramLabel = "S", description = "With --force, the erased shard.")
  private @Nullable Integer shardIndex;

  @Option(
      names = "--force",
      description = "Starts the shard empty if none of its voters has its data.")
  private boolean force;

  @Mixin private ClusterSelection selection = new ClusterSelection();
  @Mixin private CredentialOptions credentialOptions = new CredentialOptions();

  @Override
  public Integer call() throws IOException {
    if (force != (shardIndex != null)) {
      throw new IllegalArgumentException("give both --shard and --force, or neither");
    }
    PrintWriter output = command.commandLine().getOut();
    if (shardIndex != null) {
      createInitializer().forceShard(shardIndex);
      output.printf("shard %d serves, and is empty%n", shardIndex);
    } else {
      List<Integer> createdShards = createInitializer().initializeCluster();
      output.println(
          createdShards.isEmpty()
              ? "the cluster exists already"
              : "created the shards " + createdShards);
    }
    return ExitCode.OK;
  }

  private ClusterInitializer createInitializer() throws IOException {
    Path path = selection.getPath();
    Consumer<String> reporter = command.commandLine().getErr()::println;
    return selection.isLocal()
        ? LocalCluster.attachCluster(path).createInitializer(reporter)
        : new ClusterInitializer(path, credentialOptions.findAdminCredentials(path), reporter);
  }
}

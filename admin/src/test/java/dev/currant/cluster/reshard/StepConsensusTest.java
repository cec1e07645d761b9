package dev.currant.cluster.reshard;

import static dev.currant.cluster.reshard.TestTopologies.createResize;
import static dev.currant.cluster.reshard.TestTopologies.createTopology;
import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.server.config.Topology;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class StepConsensusTest {
  private static final Topology INITIAL = createTopology(1);

  @Test
  void interleavedAndCrashingCommandsAgreeOnEveryStep() {
    int sharedStepCount = 0;
    for (int seed = 0; seed < 150; seed++) {
      Trial trial = new Trial(seed);
      while (trial.commandCount < 6) {
        trial.runCommand();
      }
      sharedStepCount += trial.sharedStepCount;
    }
    assertThat(sharedStepCount).as("steps that a second command applied").isGreaterThan(100);
  }

  /** Each command adds shards under its own name, so a disagreement shows in the node ids. */
  private static final class Trial {
    private final int seed;
    private final SplittableRandom random;
    private final Topology[] acceptors = {INITIAL, INITIAL, INITIAL};
    private final List<Topology> sentTopologies = new ArrayList<>();
    private final Map<Integer, List<Topology.Node>> nodesByStep = new HashMap<>();
    private int commandCount;
    private int sharedStepCount;

    Trial(int seed) {
      this.seed = seed;
      this.random = new SplittableRandom(seed);
    }

    void runCommand() {
      String name = "command" + ++commandCount + "-";
      StepConsensus consensus = new StepConsensus(this::exchangeWithMajority, random.nextInt());
      try {
        Topology topology = consensus.announceBallot(INITIAL);
        for (int count = 0; count < 2; count++) {
          topology =
              consensus.chooseStep(
                  topology, createResize(topology, topology.shards().size() + 1, name));
          List<Topology.Node> expected =
              nodesByStep.putIfAbsent(topology.resharding().appliedStep(), topology.nodes());
          if (expected != null) {
            sharedStepCount++;
            assertThat(topology.nodes()).as("seed %d", seed).isEqualTo(expected);
          }
        }
      } catch (IOException | IllegalStateException exception) {
        assertThat(exception.getMessage()).containsAnyOf("crash", "has taken over");
      }
    }

    /** Before each message, another command may run, an old message arrive, or this one crash. */
    private Topology exchangeWithMajority(Topology sent) throws IOException {
      sentTopologies.add(sent);
      Topology merged = sent;
      int firstIndex = random.nextInt(acceptors.length);
      for (int offset = 0; offset < 2; offset++) {
        if (commandCount < 8 && random.nextInt(8) == 0) {
          runCommand();
        }
        if (random.nextInt(6) == 0) {
          storeTopology(
              random.nextInt(acceptors.length),
              sentTopologies.get(random.nextInt(sentTopologies.size())));
        }
        if (random.nextInt(12) == 0) {
          throw new IOException("crash");
        }
        merged = merged.mergeChanges(storeTopology((firstIndex + offset) % acceptors.length, sent));
      }
      return merged;
    }

    private Topology storeTopology(int index, Topology topology) {
      acceptors[index] = acceptors[index].mergeChanges(topology);
      return acceptors[index];
    }
  }
}

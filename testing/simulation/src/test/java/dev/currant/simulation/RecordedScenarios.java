package dev.currant.simulation;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.currant.simulation.scenario.Scenario;
import java.nio.file.Path;
import java.util.BitSet;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Scenarios that seeds once drew, kept as JSON so that they outlast changes of the generator. */
final class RecordedScenarios {
  private static final Path DIRECTORY = Path.of("src/test/resources/scenarios");

  static final JsonMapper MAPPER =
      JsonMapper.builder()
          .addMixIn(BitSet.class, BitSetMixIn.class)
          .enable(MapperFeature.ALLOW_FINAL_FIELDS_AS_MUTATORS)
          .changeDefaultVisibility(
              checker ->
                  checker
                      .withGetterVisibility(Visibility.NONE)
                      .withIsGetterVisibility(Visibility.NONE)
                      .withFieldVisibility(Visibility.ANY))
          .build();

  abstract static class BitSetMixIn {
    @JsonCreator
    static BitSet valueOf(long[] words) {
      return BitSet.valueOf(words);
    }

    @JsonValue
    abstract long[] toLongArray();
  }

  private RecordedScenarios() {}

  /** {@code runSeed} replaces the seed of the delays, losses, arrivals and scheduling. */
  static Scenario loadScenario(long recordedSeed, long runSeed) {
    ObjectNode fields = (ObjectNode) MAPPER.readTree(DIRECTORY.resolve(recordedSeed + ".json"));
    Scenario scenario =
        new Scenario(
            runSeed, fields.remove("replicaCount").asInt(), fields.remove("writeQuorum").asInt());
    return MAPPER.readerForUpdating(scenario).readValue(fields);
  }
}

package dev.currant.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioParserTest {
  private static final String TRAFFIC = "traffic: [{kind: standard, reads_per_s: 1000}]\n";

  @Test
  void parsesEveryShippedScenario() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../../scenarios"))) {
      assertThat(files)
          .isNotEmpty()
          .allSatisfy(
              file ->
                  assertThat(ScenarioParser.readScenario(file, new Overrides()).traffic())
                      .isNotEmpty());
    }
  }

  @Test
  void ignoresCaseByteOrderMarkAndLineEndings() {
    String text =
        "\uFEFFDuration_S: 1_000  \r\n\r\nTRAFFIC:\r\n  - Kind: Standard \r\n    reads_per_s: '1000'\r\n";
    assertThat(parseText(text)).isEqualTo(parseText("duration_s: 1000\n" + TRAFFIC));
  }

  @Test
  void readsNoBreakSpacesAsSpaces() {
    assertThat(parseText(TRAFFIC.replace(' ', '\u00A0'))).isEqualTo(parseText(TRAFFIC));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          duration: 5                                    | duration is not a known field
          duration_s: 5s                                 | duration_s is "5s"; it must be a number
          duration_s:                                    | duration_s is null
          cluster: {shards: 1.5}                         | cluster.shards is 1.5
          cluster: {settings: {ack_hold: never}}         | ack_hold
          catalog: 5                                     | catalog is 5; it must be a mapping
          limits: {read_p98_ms: 1}                       | limits.read_p98_ms is not a known field
          faults: [{kind: kill, node: d0}]               | faults[0].node is 'd0'
          faults: [{kind: kill, node: a0-r1}]            | faults[0].node is 'a0-r1'
          faults: [{kind: kill, node: a0, start_s: 60}]  | faults[0].start_s is 60.0
          faults: [{kind: cut, regions: [a, a]}]         | faults[0].regions must name two
          faults: [{kind: cut, regions: [a, b], node: a} | invalid YAML
          Traffic: []                                    | traffic appears twice
          """)
  void namesFieldInError(String line, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parseText(TRAFFIC + line))
        .withMessageContaining(expectedMessage);
  }

  @Test
  void restartsEachVoterBeforeItsReadReplicas() {
    Scenario scenario =
        parseText(
            TRAFFIC
                + """
        cluster: {shards: 1, read_replicas: 1, read_replica_regions: [b]}
        faults: [{kind: rolling_restart}]
        """);
    assertThat(((Fault.Sequence) scenario.faults().getFirst()).steps())
        .extracting(step -> step.formatNodeId(scenario.cluster().listRegions()))
        .containsExactly("a0", "b0", "b0-r1", "c0");
  }

  @Test
  void rejectsFieldThatItsKindDoesNotUse() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parseText("traffic: [{kind: reprice, writes_per_s: 1, reads_per_s: 1}]"))
        .withMessageContaining("traffic[0].reads_per_s is not a known field");
  }

  @Test
  void appliesOverridesBeforeDerivedValues() {
    Overrides overrides =
        new Overrides()
            .setField(Overrides.Section.MAIN_TRAFFIC, "reads_per_s", 8000.0)
            .setField(Overrides.Section.CATALOG, "keys", 100)
            .setField(Overrides.Section.LIMITS, "read_p99_ms", "off");
    Scenario scenario =
        ScenarioParser.parseScenario(
            "traffic: [{kind: standard, reads_per_s: 1}, {kind: sale, read_percent: 20}, {kind: bulk, keys: 9}]",
            overrides);
    assertThat(scenario.traffic())
        .extracting(Traffic::readsPerSecond)
        .containsExactly(8000.0, 2000.0, 0.0);
    assertThat(scenario.traffic()).extracting(Traffic::firstKeyIndex).containsExactly(0, 100, 101);
    assertThat(scenario.limits()).doesNotContainKey(Limit.READ_P99_MS);
  }

  private static Scenario parseText(String text) {
    return ScenarioParser.parseScenario(text, new Overrides());
  }
}

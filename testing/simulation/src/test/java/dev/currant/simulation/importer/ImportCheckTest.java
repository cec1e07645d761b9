package dev.currant.simulation.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.currant.protocol.Versions;
import dev.currant.simulation.ServerSimulation;
import dev.currant.simulation.importer.InputFile.ExpectedRow;
import dev.currant.simulation.scenario.ImportScenarioGenerator;
import dev.currant.transfer.WriteMode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ImportCheckTest {
  private static final int KEY_INDEX = 0;

  @ParameterizedTest
  @ValueSource(
      strings = {"row2", "row1 row1 row2 row2", "row1 live row2", "row1 live", "row2 live"})
  void acceptsCommitsThatKeepThePromises(String commits) {
    assertThatCode(createCheck(commits)::checkJob).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource({
    "row2 live row2, IMPORT_ORDER",
    "row2 row1 row2, IMPORT_ORDER",
    "live row1, IMPORT_ROWS"
  })
  void reportsCommitsThatBreakAPromise(String commits, String expectedCheckName) {
    assertThatThrownBy(createCheck(commits)::checkJob).hasMessageStartingWith(expectedCheckName);
  }

  @Test
  void equalValueFromBeforeTheJobIsNotItsRow() {
    ImportCheck check = createCheck("row2");
    check.recordInitialVersion(KEY_INDEX, Versions.FIRST_LIVE_VERSION);

    assertThatThrownBy(check::checkJob).hasMessageStartingWith("IMPORT_ROWS");
  }

  @Test
  void seedGivesTheSameTraceTwice() {
    List<String> firstTrace = new ArrayList<>();
    List<String> secondTrace = new ArrayList<>();

    ServerSimulation.Result first =
        ServerSimulation.runScenario(ImportScenarioGenerator.generateScenario(3), firstTrace::add);
    ServerSimulation.Result second =
        ServerSimulation.runScenario(ImportScenarioGenerator.generateScenario(3), secondTrace::add);

    assertThat(firstTrace).isEqualTo(secondTrace).anyMatch(line -> line.contains("import ends"));
    assertThat(first).isEqualTo(second);
  }

  private static ImportCheck createCheck(String commits) {
    ImportCheck check =
        new ImportCheck(
            WriteMode.REPLACE,
            List.of(new ExpectedRow(KEY_INDEX, "row1"), new ExpectedRow(KEY_INDEX, "row2")));
    long version = Versions.FIRST_LIVE_VERSION;
    for (String value : commits.split(" ", -1)) {
      check.recordCommit(KEY_INDEX, version++, value);
    }
    return check;
  }
}

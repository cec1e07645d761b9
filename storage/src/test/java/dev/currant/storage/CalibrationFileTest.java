package dev.currant.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.currant.core.spi.FeatureLevel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CalibrationFileTest {
  private static final byte[] STATE = {1, 2, 3, 4, 5, 6};

  @TempDir private Path directory;

  @Test
  void returnsTheSavedStateAfterARestart() {
    assertThat(openFile(FeatureLevel.NEWEST).getInitialState()).isEmpty();
    saveState(FeatureLevel.NEWEST);
    assertThat(openFile(FeatureLevel.NEWEST).getInitialState()).isEqualTo(STATE);
  }

  @Test
  void writesNothingBeforeTheUpgradeIsFinalized() {
    saveState(FeatureLevel.RELEASE_0_2);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void ignoresEveryTruncatedOrDamagedFile() throws IOException {
    saveState(FeatureLevel.NEWEST);
    byte[] content = Files.readAllBytes(getFile());
    for (int index = 0; index < content.length; index++) {
      Files.write(getFile(), Arrays.copyOf(content, index));
      assertThat(openFile(FeatureLevel.NEWEST).getInitialState()).isEmpty();
      byte[] damagedContent = content.clone();
      damagedContent[index] ^= 1;
      Files.write(getFile(), damagedContent);
      assertThat(openFile(FeatureLevel.NEWEST).getInitialState()).isEmpty();
    }
  }

  @Test
  void toleratesAFileThatCannotBeReadOrWritten() throws IOException {
    Files.createDirectories(getFile().resolve("child"));
    saveState(FeatureLevel.NEWEST);
    assertThat(openFile(FeatureLevel.NEWEST).getInitialState()).isEmpty();
  }

  private void saveState(int featureLevel) {
    CalibrationFile file = openFile(featureLevel);
    file.saveState(STATE);
    file.writeNewState();
  }

  private CalibrationFile openFile(int featureLevel) {
    return new CalibrationFile(getFile(), FeatureLevel.createFixed(featureLevel));
  }

  private Path getFile() {
    return directory.resolve("calibration");
  }
}

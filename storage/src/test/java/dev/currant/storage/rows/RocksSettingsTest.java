package dev.currant.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class RocksSettingsTest {
  /** The effect on the log's flush time depends on the disk; bug 72's journal entry measures it. */
  @Test
  void tableFilesHaveLimitedWritebackInFlight() throws IOException {
    RocksLibrary.loadLibrary();
    try (RocksSettings settings = new RocksSettings(/* directIo= */ false)) {
      assertThat(settings.getOptions().strictBytesPerSync()).isTrue();
      assertThat(settings.getOptions().bytesPerSync()).isBetween(1L, 1L << 20);
    }
  }
}

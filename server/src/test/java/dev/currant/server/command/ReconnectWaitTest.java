package dev.currant.server.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReconnectWaitTest {
  @ParameterizedTest
  @CsvSource({"9000, 9000", "3600000, 30000"})
  void waitsOnceForAsLongAsThePortWasClosed(
      long closedMillis, long expectedWaitMillis, @TempDir Path directory) {
    new ReconnectWait(directory).recordStop();
    long wallMillis =
        directory.resolve("clients-redirected").toFile().lastModified() + closedMillis;
    ReconnectWait firstStart = new ReconnectWait(directory);
    ReconnectWait secondStart = new ReconnectWait(directory);
    long nowNanos = System.nanoTime();

    firstStart.recordStart(nowNanos, wallMillis);
    secondStart.recordStart(nowNanos, wallMillis);

    long expectedEndNanos = nowNanos + expectedWaitMillis * 1_000_000;
    assertThat(firstStart.isWaiting(expectedEndNanos - 1)).isTrue();
    assertThat(firstStart.isWaiting(expectedEndNanos)).isFalse();
    assertThat(secondStart.isWaiting(nowNanos)).isFalse();
  }
}

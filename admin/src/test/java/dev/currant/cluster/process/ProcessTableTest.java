package dev.currant.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ProcessTableTest {
  private static final String SLEEP_SECONDS = "120";
  private static final int POLL_COUNT = 300;

  /** Each {@code env} replaces itself with the next program, as {@code setsid} does with a JVM. */
  @RepeatedTest(30)
  void argumentIsFoundWhileTheProcessCallsExec() throws IOException {
    Process process = new ProcessBuilder("env", "env", "env", "sleep", SLEEP_SECONDS).start();
    try {
      for (int poll = 0; poll < POLL_COUNT; poll++) {
        assertThat(ProcessTable.hasArgument(process.pid(), SLEEP_SECONDS)).isTrue();
      }
    } finally {
      process.destroyForcibly();
    }
  }
}

package dev.currant.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JvmProcessTest {
  @TempDir Path directory;
  private JvmProcess process;

  /** The child process: idles for longer than any test. */
  static final class IdleMain {
    public static void main(String[] arguments) throws InterruptedException {
      System.out.println("ready");
      Thread.sleep(Duration.ofMinutes(2));
    }

    private IdleMain() {}
  }

  @BeforeEach
  void spawnProcess() throws IOException {
    process = JvmProcess.spawnJvm(IdleMain.class, List.of(), List.of(), directory.resolve("log"));
  }

  @AfterEach
  void killProcess() throws IOException {
    process.killProcess();
  }

  @Test
  void isRunningFromTheSpawnUntilTheKill() throws IOException {
    Polling.Condition isReadyOrExited =
        () -> !process.isRunning() || process.readLogTail().endsWith("ready");
    assertThat(Polling.waitUntil(isReadyOrExited, Duration.ofMinutes(1))).isTrue();
    assertThat(process.isRunning()).isTrue();
    process.killProcess();
    assertThat(process.isRunning()).isFalse();
  }

  @Test
  void logEndsWithTheExitCode() throws IOException {
    process.killProcess();
    Polling.waitUntil(() -> process.readLogTail().contains("exited"), Duration.ofMinutes(1));
    assertThat(process.readFinalLogTail())
        .endsWith("process %d exited with code 137 (signal 9)".formatted(process.pid()));
  }

  @Test
  void stopEndsAPausedProcess() throws IOException {
    process.pauseProcess();
    assertThat(process.isPaused()).isTrue();
    process.resumeProcess();
    assertThat(process.isPaused()).isFalse();
    process.pauseProcess();
    JvmProcess.stopProcesses(List.of(process));
    assertThat(process.isRunning()).isFalse();
  }

  @Test
  void reusedPidIsNotSignalled() throws IOException {
    JvmProcess staleEntry = new JvmProcess(process.pid(), directory.resolve("other-log"));
    assertThat(staleEntry.isRunning()).isFalse();
    JvmProcess.stopProcesses(List.of(staleEntry));
    assertThatThrownBy(staleEntry::pauseProcess).hasMessageContaining("is not running");
    assertThat(process.isRunning()).isTrue();
    assertThat(process.isPaused()).isFalse();
  }
}
